# An open writer kept a wrong time

2027-01-09. Found by an independent tester (a model), client part.

**How it showed.** A writer was suspended for 30 s, which its monotonic clock did not count. Every later record of its epoch was 30 s old. When that clock gained a day instead, a successor with correct clocks repeated the future timestamp.

**Cause.** Only the open compared the time with the nodes. The epoch then followed the monotonic clock, so its drift also accumulated without bound.

**Fix.** `ClockCorrector` queries the nodes once a minute per event loop, and at the first tick after the wall clock and the monotonic clock have diverged by 0.5 s. A writer that is more than a second off adopts a conclusive estimate.
A future timestamp cannot be corrected later, so `SteadyClock` also ignores a jump of the monotonic clock that the wall clock does not share, from the first append on.

**What remains.** An append that is accepted between a suspension and the nodes' answer has the old time. The process then sees that its wall clock has gained 30 s on its monotonic clock, exactly as after a wrong step of the wall clock,
and the timestamp is assigned within the call. One of the two cases must be wrong, and only a past timestamp leaves later records intact. `firstAppendAfterASuspensionHasTheCurrentTime` is expected to fail.
A path whose round trip always exceeds 0.5 s yields no conclusive estimate, and so no correction.

**Rejected.** The minimum of both clocks at every append would give an idle log a stale timestamp after a step of the wall clock, the more common fault. One correction for all logs would shift an epoch that had opened after the jump.

**Test.** `RunningClockScenarioTest`: the stop, the jump and the drift fail without the fix.

**Cost.** Two volatile reads per append, and one status query per minute and event loop.
