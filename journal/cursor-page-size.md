# Cursors made a page exceed the frame limit

2027-01-09. Found by an independent tester (a model), among the leads.

## How it showed

With 512 logs in one partition and 960 consumers, `listLogs` timed out with `Frame length is out of range`, and a new consumer received nothing.

## Cause

A page of replica states ended at 1 MiB of entries, and did not count their cursors. Listings, joins, synchronization and the eviction of deleted logs all counted that way.

## Fix

All four use `ReplicaState.getVariableSizeBytes`, which includes the cursors. The other fields are bounded by a page's replica count.

## Test

`CursorLimitScenarioTest.pagesOfSynchronizationsListingsAndJoinsCountTheCursors`.

## Cost

More pages where logs have many cursors.
