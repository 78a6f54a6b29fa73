Superseded by [cluster-clock](cluster-clock.md).

# An epoch takes the time of a majority of nodes

2027-01-09

Found in a [promise check](promise-check-0.3.md), after which the promise was weakened. A writer that was 3,600 s ahead and one node that was 300 s ahead gave timestamps 301 s ahead.

**Cause.** The open took the median of its own clock and the first two grants.

**Fix.** If the grants' clocks disagree, `ClockQuery` asks all voters and uses the quorum that agrees. The manual has its earlier promise again.

**Cost.** While a node's clock is wrong, opens that it grants take one more round trip, and [wait](two-wrong-clocks-and-a-slow-voter.md) for the third voter. If that one is down, no majority of correct clocks exists, and the median remains.

**Test.** `TimestampAccuracyScenarioTest.wrongClocksOfTheWriterAndOneNodeShiftNoTimestamp`.
