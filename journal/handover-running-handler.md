# A handover failed while its handler was running

2027-01-09. Found by an independent tester (a model), client part.

## How it showed

A standby's catch-up timed out in `handOverLogs`. The application continued at `getNextSequence()`, as documented, and applied 21,806 records of 20,000.

## Cause

`HandoverScheduler` closed the standby, which does not wait for the handler, and failed the future at once.

## Fix

`waitForCatchUp` of a stopped standby fails only after the last handler call, and needs no query. The scheduler waits for that after it has closed the standby.

## Test

`HandoverTest.failsAHandoverOnlyAfterARunningHandlerCall`.

## Cost

A handler that never returns keeps its handover pending, as it does a takeover.
