Superseded by [cluster-clock](cluster-clock.md).

# A slow open does not shift an epoch's time

2027-01-09

Found by independent testers (models), client and core parts. A writer's clock was an hour ahead, and its open waited 8 s for a quorum. All timestamps of the epoch were 8 s ahead, and outcomes expired as much too early.

**Cause.** A node's reading counts as an interval that includes the duration of the attempt, and the writer's clock chose its end.

**Fix.** After an attempt of more than 0.5 s, `ClockQuery` reads the clocks again. It repeats a slow round that disagrees with the local clock, up to three rounds.

**Cost.** One more round trip for such an open. On a path that always takes longer, the error is one second plus that round trip.

**Test.** `TimestampAccuracyScenarioTest.slowOpenWithAWrongClockShiftsNoTimestamp`.

## A query per open amplified an overload

In an overload every open is slow, so every open added a query, and `MassOpenScenarioTest.completesEveryOpenAfterAShortLossOfQuorum` timed out. It passes without those queries.

**Fix.** `ReferenceClock` keeps an event loop's last estimate from a fast round with an agreeing quorum, for one minute. A slow open whose grants agree uses it instead of the wall clock, and sends no query. The grants still bound the result. Estimates of slow rounds are not kept, because their error would spread to other opens.

**Cost.** A client with no such estimate in the last minute still queries for each slow open, until one round is fast. Not measured: a mass takeover on real nodes.

**Test.** `TimestampAccuracyScenarioTest.slowOpenReusesARecentClockEstimate`.
