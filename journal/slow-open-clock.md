# A slow open does not shift an epoch's time

2027-01-09

Found by independent testers (models), client and core parts. A writer's clock was an hour ahead, and its open waited 8 s for a quorum. All timestamps of the epoch were 8 s ahead, and outcomes expired as much too early.

**Cause.** A node's reading counts as an interval that includes the duration of the attempt, and the writer's clock chose its end.

**Fix.** After an attempt of more than 0.5 s, `ClockQuery` reads the clocks again. It repeats a slow round that disagrees with the local clock, up to three rounds.

**Cost.** One more round trip for such an open. On a path that always takes longer, the error is one second plus that round trip.

**Test.** `TimestampAccuracyScenarioTest.slowOpenWithAWrongClockShiftsNoTimestamp`.
