# A blocked snapshot store stopped all logs

Topic: ownership. Date: 2027-01-10. Result: The store has its own threads.

Found by an independent tester of 0.4.0 (a model): find 6 of the group tests of 0.4.0, `blocked-snapshot-store-stops-all-logs`.

## How it showed

A synchronous store hung and one member died. About 30 s later, 0 of 120 logs answered.

## Cause

The store ran on the callback pool, and new standbys started four further loads every 10 s.

## Fix

`StoreCaller` uses a separate pool, and limits the blocked calls of each log. See [the decision](callback-boundary.md).

## Test

`OwnerGroupTest.blockedSnapshotStoreDelaysNoRequest`. The script now exits with 0.
