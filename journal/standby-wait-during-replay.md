# A standby's wait failed while its replay still ran

2027-01-09. Found by an independent tester (a model), consumer part.

## How it showed

A standby was closed while its takeover replayed the remaining records. `waitForCatchUp` failed during a handler call, and a new standby continued at `getNextSequence()`.
It applied 20,056 records of 20,000.

## Cause

A standby delivers through two subscribers, the tail and then the replay. Its waits failed when the tail ended. That also happened without a close, as soon as a takeover's open returned.

## Fix

The waits fail once both subscribers have ended. A takeover ends the replay's subscriber whatever its result, and so does a tail that no replay can follow.

## Test

`HandoverTest.failsACatchUpOnlyAfterTheReplaysHandlerCall`, with and without a close.

## Cost

A wait that overlaps a takeover may last until the replay ends.
