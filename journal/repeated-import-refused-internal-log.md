# A repeated import refused an internal log

Topic: recovery. Date: 2027-01-10. Result: The restore uses the cluster's rule for the logs that a consumer holds.

Found by an independent tester of 0.4.0 (a model): find 3 of the operator tests of 0.4.0, `repeated-import-refused-for-internal-log`.

## How it showed

The second import failed, because an ordinary consumer of the empty prefix seemed to lack truncated records of a snapshot log.

## Cause

`SourceConsumer.followsLog` compared only the prefix.

## Fix

It calls `ConsumerDescription.holdsLog`.

## Test

`RestorerTest.registersFlagsBeforeItTruncatesAnInternalLog` and `RandomRestoreTest`. The script now exits with 0.
