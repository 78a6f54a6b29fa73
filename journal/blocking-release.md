# A blocking release prevented the handover

2027-01-09. Found by an independent tester (a model), client part.

## How it showed

With a callback executor, `releaseLog` made a synchronous call that the old owner never answered. After 30 s none of 40 logs was fenced, and no future had timed out.

## Cause

The takeover, and with it the release's timeout, started only after `releaseLog` had returned.

## Fix

One task of its own on the callback executor starts the takeover, and then calls `releaseLog` unless the standby has ended. Only starting the takeover first, as the tester proposed, would have left the standby's callback queue blocked, and so its future incomplete.

**The first fix was wrong.** It queued only `releaseLog`, and started the takeover at once. Another tester (a model) showed that a busy executor then released the logs of closed standbys, and fenced a responsive owner, because the timeout included the wait in the queue.

## Test

`HandoverTest.takesOverEveryLogWhileItsReleaseBlocks`, and for the first fix `releasesNoLogWhoseStandbyWasClosedWhileItsTaskWasQueued`.

## Cost

One more task per log on a callback executor.

## A bounded executor

A third tester (a model) handed over 400 logs on 8 threads, with releases that blocked for 3 s and failed. Every remaining turn queued another such call before the completions of the finished opens, so after 60 s about 140 logs were fenced and had no owner.
Once the owner is presumed dead, takeovers now start without the executor, and their releases share one serial queue, which skips those that have timed out. Not requesting them at all would fence a live owner after one spurious failure.
The test is `HandoverTest.blocksOneThreadForTheReleasesOfAnOwnerThatIsPresumedDead`.

The cost, measured by a further tester (a model): after one failed release of a live owner, with a blocking call of 20 ms, only 264 of 2,000 releases were requested in time. The other logs were fenced as in an ordinary takeover. See [skipped-releases](skipped-releases.md).
