Superseded by [cluster-clock](cluster-clock.md).

# An open writer kept a wrong time

2027-01-09. Found by an independent tester (a model), client part.

**How it showed.** A writer was suspended for 30 s, which its monotonic clock did not count. Every later record of its epoch was 30 s old. When that clock gained a day instead, a successor with correct clocks repeated the future timestamp.

**Cause.** Only the open compared the time with the nodes. The epoch then followed the monotonic clock, so its drift also accumulated without bound.

**Fix.** `ClockCorrector` queries the nodes once a minute per event loop, and at the first tick after a loss of all connections, a pause of 0.5 s or a divergence of the two local clocks by as much. A writer that is more than a second off adopts a conclusive estimate.
A future timestamp cannot be corrected later, so `SteadyClock` also ignores a jump of the monotonic clock that the wall clock does not share, from the first append on.

**What remains.** An append that is accepted between a suspension and the nodes' answer has the old time. The process then sees that its wall clock has gained 30 s on its monotonic clock, exactly as after a wrong step of the wall clock,
and the timestamp is assigned within the call. One of the two cases must be wrong, and only a past timestamp leaves later records intact. `firstAppendAfterASuspensionHasTheCurrentTime` is expected to fail.
A path whose round trip always exceeds 0.5 s yields no conclusive estimate, and so no correction.

**A second tester (a model)** moved both local clocks together, which the first fix noticed only at its query once a minute. A pause and a loss of all connections now start a query. A stop of both clocks that ends no connection still lasts for up to a minute: a period of 10 s failed two tests of `LeaseScenarioTest` that bound an idle client's requests.
`TimestampScenarioTest` used such a jump to create a leading record, so its set-up now drops the owner's queries meanwhile. An append between a jump of both clocks and the answer still gets a future timestamp,
which later records repeat: locally that jump equals a pause, after which the new time is right. `firstAppendAfterAJumpOfBothClocksHasTheCurrentTime` is expected to fail.
The first fix also believed a wall clock that went back during a pause. It no longer does; a step back by less than the pause still resembles a jump of the monotonic clock, and costs the first records at most that step.
A third tester (a model) showed that case, in which 0.3.0 is right. The fix stays, because a jump of the monotonic clock shifted every later record; `shortStepOfTheWallClockInAPauseShiftsNoTimestamp` is expected to fail.

**Rejected.** The minimum of both clocks at every append would give an idle log a stale timestamp after a step of the wall clock, the more common fault. One correction for all logs would shift an epoch that had opened after the jump.

**Test.** `RunningClockScenarioTest`: the stop, the jump and the drift fail without the fix.

**Cost.** Two volatile reads per append, and one status query per minute and event loop.
