# One late ping failed health for 12 s

Topic: reads. Date: 2027-01-10. Result: Anti-entropy finished under starvation, but each ping that was 200 ms late made its voter suspect again. Only a longer silence does so now.

## Problem

At a load average above 200, `FaultRunIT` and `StoredStateFaultRunIT` failed because health still reported `NOT_SYNCHRONIZED` three minutes after the faults. The named nodes changed from check to check,
which suggested a recurring condition and not a stuck comparison.

**Wrong guess.** The first simulation paused all nodes and clients nearly all the time, for up to 2.5 s each. Health passed within 50 s even so. Timeouts count ticks, so a paused node does not notice that its peer is late.

**Cause.** Each round of anti-entropy asked whether the peer's channel was responsive. That flag serves hedging, and is false once a ping is 200 ms late. One such sample made all shared partitions unsynchronized for 12 rounds.
Six nodes take 24 samples per second, so rare pauses suffice.

## Options

| Option | Result |
|---|---|
| Fewer suspect rounds | Not built. After a real outage, what the voter missed can take that long to be committed |
| **Ignore a silence on an open connection until it has lasted 900 ms from its first observation** (chosen) | See below. A closed connection still counts at once |

In the simulator, six nodes with three writers each paused for a random time about every 5 s. Health was checked 36 times in three minutes, after a 5 s outage of one zone. Each figure is from one seed.

| Longest pause | Checks with `NOT_SYNCHRONIZED`, before | After | Passed checks, before | After |
|---|---|---|---|---|
| 400 ms | 26 | 0 | 10 | 36 |
| 700 ms | 29 | 3 | 4 | 20 |

Before the change, health passed within 10 s after the pauses ended, for pauses of up to 3 s. So no comparison was stuck. `StarvedHealthScenarioTest` covers both results.

## Cost and what remains

Health notices a silent voter about one round later. Comparisons still find the records that it has missed.

With pauses above a second, voters really lack records or are removed, and health rightly fails for as long as the pauses recur. The failed runs also had expired ZooKeeper sessions, so they may have failed even with this change.
They were not repeated under starvation.
