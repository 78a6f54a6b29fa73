# Empty slots blocked a handover

Topic: ownership. Date: 2027-01-10. Result: The coordinator moves an empty slot without a report.

Found by an independent tester of 0.4.0 (a model): find 9 of the group tests of 0.4.0, `emptied-slots-block-handover`.

## How it showed

After transient exceptions in `applyRecord`, a close stalled for 20 s and abandoned 157 to 255 of 1,500 logs.

## Cause

A failed log gets its own table entry. No member reports on a slot that has no log left, so its move used up the limit of concurrent moves for two minutes.

## Fix

`Balancer.finishEmptyMoves` completes such a move in the plan that starts or finds it.

## Test

`GroupCallbackTest.slotsWhoseLogsHaveFailedDoNotHoldUpAHandover`. The script now exits with 0.
