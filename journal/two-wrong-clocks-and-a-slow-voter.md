Superseded by [cluster-clock](cluster-clock.md).

# A clock query waits for the deciding voter

2027-01-09

Found by an independent tester (a model), client part. One of three healthy nodes was 300 s ahead, and a writer process that was also ahead opened 3,000 logs at once.
Up to 201 logs got timestamps 300 s ahead, although a majority of nodes had the right time. A single wrong clock shifts nothing.

**Cause.** `ClockQuery` ended a round after 0.5 s, although its two votes disagreed and the third voter was connected, and accepted an estimate without an agreeing quorum.

**Fix.** While the votes disagree, the query waits for every voter whose channel has not failed, even if its ping is overdue. A later round without an agreeing quorum does not replace an earlier one that had one.
The wait ends after 5 s, when a silent channel disconnects too, or after a third of the operation timeout. After 0.5 s the open returns its permit, so a mass takeover does not pay the wait once per batch.

**Why the wait is bounded.** Two disagreeing votes, one of which matches the writer, look the same whether one clock is wrong or two. Without a bound, one wrong clock and one stalled voter would stop opens, against PROGRESS.
A voter that exceeds the bound counts as down, and the median of the three known clocks remains.

**Cost.** While a node's clock is wrong and another voter is silent but still connected, an open takes up to 3.3 s longer with the default timeout, instead of 0.5 s.

**Tests.** `SlowClockVoteScenarioTest`. With the tester's script, three opens of 3,000 logs had errors of at most 1.2 s.
