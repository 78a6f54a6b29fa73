# A tail stayed on a slow voter after the others had recovered

**Found by** an independent tester (a model), limits part. The fix of [slow-link-repeats-pushes](slow-link-repeats-pushes.md) had caused it.

**How it showed.** A tail followed 256 KiB/s. All three paths to it were limited to 1 Mbit/s for 8 s, and then only the last voter's. Its lag grew by 0.5 s per second, without bound. No record was lost.

**Cause.** A tail left its last voter only for a new delay, and postponed the return to its zone while a message was arriving. A saturated connection ends neither condition.

**Fix.** If the return timer, every 5 to 10 s, finds a message arriving, the tail grants no more credit. Once it has used its credit, nothing is in flight, and it subscribes to the next voter.
It thus tries every path without a repeated push, and need not tell a slow path from a slow link. A tail that still has credit at the next expiry, such as one of many on a connection, moves after its next push.

**Failed attempt.** Moving through the retry timer let the stream read pages up to the end that it knew. Their hedged reads transferred up to 8.8 MB for 4 MB of records, so the tail now subscribes at once.

**Cost.** The tail needs one interval and one credit window per slow voter to reach a recovered one. A tail that moves with unused credit receives its pushes in flight twice, at most once in 10 s.
A busy tail outside its zone may change its voter although its path is fast. Nothing changes for appends, or for a tail that has not left its zone.

**Tests.** `tailLeavesTheLastVoterAfterTheOtherPathsHaveRecovered` and `tailFindsTheOnlyPathThatHasRecovered` in `SlowLinkTailScenarioTest` fail without the fix.
