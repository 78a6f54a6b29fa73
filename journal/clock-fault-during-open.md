Superseded by [cluster-clock](cluster-clock.md).

# A clock fault during an open shifted the epoch's time

2027-01-09. A lead of an independent tester (a model), reproduced in the simulator by a developer (a model).

**How it showed.** The monotonic clock gained 4 s while an open waited for its grants or for its entry, and the first record was 4 s ahead. After a suspension of 3 s at the second point, it was 3 s old.

**Cause.** Only appends used `SteadyClock`. An estimate, and `ReferenceClock`, advanced by the raw monotonic clock until the open finished.
And `ClockCorrector` corrected only open logs, so a log that opened after its query kept the old time until the next one, a minute later.

**Fix.** Every estimate is anchored to `SteadyClock`. A finished open adopts its event loop's latest conclusive estimate, if that is later than its own and differs by more than a second.

**Tests.** In `RunningClockScenarioTest`: `jumpOfTheMonotonicClockBeforeTheGrantsOfAnOpenShiftsNoTimestamp`, its form with `After`, and `openAdoptsTheCorrectionThatFollowedItsGrants`. All three fail without the fix.

**Cost.** None. An append reads the same clocks as before. The cases that [held-appends](held-appends.md) leaves open apply during an open too.
