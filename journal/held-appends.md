Superseded by [cluster-clock](cluster-clock.md).

# The first appends after a clock fault had a wrong time

2027-01-09. Found by independent testers (models), client part. [running-clocks](running-clocks.md) had left it open.

**How it showed.** The first record after a suspension of 30 s was 30 s old. After a pause of 4 s in which the wall clock stepped back by 3 s it was 3 s old, although 0.3.0 is right there.

**Cause.** A timestamp was final when its append returned. The process cannot decide it then: that pause and step give the same two readings as a pause of 1 s and a jump of the monotonic clock by 3 s, and a suspension gives those of a step of the wall clock.

**Fix.** Every append compares both clocks. If they have diverged by 0.5 s, it and its successors stay in the backlog until `ClockCorrector` has a conclusive estimate, or for 2 s. They then get the correction, and are sent.

**Safety (R28, R29).**

- Only records that were never sent change, so a record has one timestamp on all nodes.
- The change is monotonic and never lowers a timestamp, so the order within the log and the bounds in metadata entries hold. With one wrong clock, `SteadyClock` errs only toward the past.
- The checksum is adjusted without a read of the payload, so it still detects a corrupt one.
- Two copies of a memory snapshot can give one held append different timestamps. A copy that finds its payload with another timestamp therefore reports an unknown outcome.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Always follow the monotonic clock, as 0.3.0 does | The step in a pause is right, but a jump of a day gives a timestamp a day ahead, which later records repeat |
| Hold appends, and compare clones as before | A restored copy reported as rejected an append that the original had committed |
| Also hold after every pause, without a limit, and correct in both directions | A jump of both clocks was right too. But appends never committed while the queries got no answer, which failed 25 runs of `TimestampScenarioTest`. Not pursued with a limit: it delays all appends after each long collection or stall, and a lowered timestamp can fall below the bound that a writer's recovery has stored |

**What remains.** No writer can both commit without the nodes' time and have it, so the records between the end of the 2 s and the answer keep the old time. A jump of both clocks looks like a pause, and a stop of both like nothing, so neither starts a hold.
`appendAfterASuspensionHasTheCurrentTimeIfTheNodesAnswerLate` and `firstAppendAfterAJumpOfBothClocksHasTheCurrentTime` are expected to fail.

**Tests.** In `RunningClockScenarioTest`, `firstAppendAfterASuspensionHasTheCurrentTime` and `shortStepOfTheWallClockInAPauseShiftsNoTimestamp` fail without the fix; `heldAppendsGetTheTimesOfTheirAcceptance` and `heldAppendCommitsWithoutAnEstimate` cover the hold.
`RestoredWriterTest.appendWhoseTimestampAnotherCopyHasCorrectedIsNotRejected` fails without the last rule above.
The simulator's faults step both clocks together. With a temporary patch that set `SteadyClock` back by 3 s about every 30 ticks, 600 seeds passed and corrected 1,236 held records.

**Cost.** One read of the wall clock per append. After a step of the wall clock, appends wait for one tick and one round trip, and at most 2 s. Two copies that append equal payloads at one sequence get an unknown outcome where one was rejected.

## A suspension during the first open

A developer (a model) suspected it from the code, and another reproduced it in the simulator. The process was suspended for 3 s after the grants of its only open, which then took another 2.5 s. The first record was 3 s old.

**Cause.** `ClockCorrector` queries only with an open log, but counted the 2 s without one too.

**Fix.** The 2 s count only while a log is open. The hold and its limit are otherwise unchanged.

**Tests.** `firstAppendAfterASuspensionInASlowFirstOpenHasTheCurrentTime` fails without the fix. `appendCommitsWithoutAnEstimateAfterAClockStepWithNoOpenLog` covers the limit.

**Cost.** If the clocks diverge while an event loop has no open log, the first appends of its next log wait for one tick and one round trip, however much later it opens.
