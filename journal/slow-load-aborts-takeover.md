# A slow snapshot load aborted every takeover

Topic: ownership. Date: 2027-01-10. Result: The read timeout starts with each read.

Found by an independent tester of 0.4.0 (a model): find 8 of the group tests of 0.4.0, `slow-snapshot-load-aborts-every-takeover`.

## How it showed

With 7 s in a custom store and 5 s in `loadSnapshot`, every takeover failed because it had received no record.

## Cause

The timer expired during the load. Its task ran after the stream had started, and before the first page could arrive.

## Fix

`LogFollower.watchReads` restarts with each read from the cluster.

## Test

`GroupCallbackTest.slowSnapshotLoadDoesNotCountAsAFailedRead`. The script now exits with 0.
