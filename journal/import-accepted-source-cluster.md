# An import accepted the exported cluster

Topic: recovery. Date: 2027-01-10. Result: An import refuses the cluster id in the file's header.

Found by an independent tester of 0.4.0 (a model): find 7 of the operator tests of 0.4.0, `import-accepts-source-cluster`.

## How it showed

The import exited with 0, fenced the live writer and expired its outcomes.

## Cause

Nothing compared the header's cluster id with the target's.

## Fix

`ImportCommand` does. Every `cluster init` draws a new id, so no new cluster is refused. `backup restore` keeps its own rule, because dropping the backup's consumers is its documented way to restore in place.

## Test

`ImportIT.restoresTheCursorAndTheHeldRecordsOfAConsumer`. The script now exits with 0.
