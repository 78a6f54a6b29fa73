# An import checked timestamps with the local clock

Topic: recovery. Date: 2027-01-10. Result: The check for future records uses the cluster's time.

Known as KI-351.

## How it showed

On a machine with a fast clock, a future record passed the check, and the import failed when it reached that record.

## Cause

The client offered no reading of the cluster's time.

## Fix

The restore calls `readClusterTime` once, before it compares the logs.

## Test

`RestorerTest.refusesAFutureRecordBeforeAnyChangeAlthoughTheLocalClockIsAheadOfTheCluster` is no longer expected to fail.
