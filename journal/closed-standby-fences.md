# A closed standby fenced the owner

2027-01-09. Found by an independent tester (a model), client part.

## How it showed

A standby was closed while its takeover waited for the release. Its open fenced the owner 5 s later and closed its writer, so the log had no owner.

## Cause

`Standby.close` stopped only the subscribers.

## Fix

A standby that is closed or fails aborts its open through `PendingRelease`. `ReleaseBarrier` checks that immediately before the first fencing step.

## Test

`HandoverTest.fencesNobodyAfterACloseDuringTheRelease`.

## Cost

None.

## Rejected or failed

Cancelling the open's future was rejected. An open that has started to fence would continue in the background, and could fence the application's next open.
