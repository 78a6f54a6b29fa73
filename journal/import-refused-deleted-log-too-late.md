# An import refused a deleted log after its first changes

Topic: recovery. Date: 2027-01-10. Result: A deleted log's end is read without an open, before the first change.

Found by an independent tester of 0.4.0 (a model): find 6 of the operator tests of 0.4.0, `import-changes-cluster-before-refusing-deleted-log`.

## How it showed

The import failed after it had marked the cluster and created other logs, whose truncated records stayed readable.

## Cause

Only an open revealed where a deleted log continues.

## Fix

`getRange` reports that end in its `LogNotFoundException`, and `LogRestorer.verifyTarget` compares it. The probe that opened and deleted the log is gone. An open that commits appends of an interrupted restore now compares them and continues.

## Test

`RestorerTest.changesNothingIfALogWasDeletedAtAnotherSequence`. The script now exits with 0.
