# A failed release did not start the remaining turns

2027-01-09. Found by an independent tester (a model), who followed leads from code reading.

## How it showed

The first release of 160 failed, and so did that takeover. Two seconds later 17 turns had started.

## Cause

`HandoverScheduler` inferred the release's result from a successful takeover.

## Fix

`PendingRelease` reports the failure or the timeout of the release itself.

## Test

`HandoverScenarioTest.startsAllTurnsAfterAFailedReleaseWhoseTakeoverCannotSucceed`.

## Cost

None.
