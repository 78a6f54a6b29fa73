Superseded in part by [polling-a-concurrent-open](polling-a-concurrent-open.md): a preempted opener polls instead of sealing again.

# Racing opens

## Problem

`verify faults --seed 86001 --duration 330s --node-capacity 384MiB --rate 15000 --logs 128 --tls --nodes-per-zone 1` reported four
PROGRESS violations: opens of the most contended log timed out after 10 s on a healthy cluster. The build was the
[instrumented one](speed-review.md#on-real-processes), and 12 cores had a load average near 50, so an open took 0.1 to 0.3 s. Other opens of that log kept
succeeding. An opener retried without a limit, and every round of a race has one winner at most, so some openers lost every round. They then
reported `UnavailableException`, although the API promises `FencedException` if a concurrent open wins.

`FaultRunIT` then showed the same with the normal build: 14 such timeouts, once its stable period was long enough to contain one.

## Options

In the simulator, 16 clients open one log for 30 s, and each starts again shortly after its result. The figures are the totals of three seeds,
by the delay of each client's requests. The operation timeout is 10 s.

| Option | Timeouts at 10, 40 and 100 ms | Successful opens at 40 ms |
|---|---|---|
| A backoff from 2 to 256 ms (before) | 5, 36, 48 | 624 |
| Wait up to the time since the open began | 30, 49, 61 | 760 |
| A backoff from 1 to 128 measured round trips | 21, 56, 66 | 713 |
| A backoff from 1 to 16 measured round trips | 0, 23, 46 | 710 |
| After 8 retries, fail as fenced at any refusal, once a concurrent open has committed | 0, 0, 0 | 576 |
| **The same, but only at a refusal for a higher epoch** (chosen) | 0, 0, 0 | 606 |

The wrong guess was that the backoff was too short for slow round trips. Longer waits do raise the throughput, but give each opener fewer
rounds. Waiting for an open in progress, instead of sealing above it, had no failure with 16 single opens; its runs with this workload did not finish.

At an equal epoch two openers refuse each other, and both could yield after fencing the last winner. With the chosen rule the highest epoch continues. Its longest
open took 5.2 s, against 2.5 s for the row above.

The cost: of 16 single, simultaneous opens, 38-54% now fail as fenced, against 6-13%. Before, nearly all succeeded in turn, and each fenced its
predecessor. With four such opens the counts are unchanged. Openers that only preempt each other still time out, so the PROGRESS check
still detects a livelock. `RacingOpenScenarioTest` covers the rule.

## A livelock at recovery epochs

Seed 91001 of [another instrumented run](speed-review.md#socket-threads-under-faults), at a load average of 80 on 12 cores, had 13 PROGRESS
violations. No open of the most contended log succeeded for over 15 s, and most reported "concurrent recoveries keep sealing the segment".

Once a segment has promised a recovery epoch (R25), every open needs a second seal. The opener waited before that seal, and drew the delay from the
backoff that its lost rounds had raised to 256 ms. So the winner of a round waited as long as the losers, and one of them nearly always preempted it.

The simulator reproduces it: 16 clients open one log for 20 s after a node has sealed its segment. The figures are timeouts / successful opens, summed
over five seeds, by the least delay of a client's requests.

| Backoff before the second seal | Greatest delay between epochs | 20 ms | 40 ms | 75 ms |
|---|---|---|---|---|
| Shared (before) | 256 ms | 0 / 658 | 7 / 409 | 60 / 108 |
| Shared | 2,048 ms | 41 / 546 | 39 / 338 | 50 / 176 |
| New for each epoch | 256 ms | 0 / 729 | 0 / 436 | 39 / 161 |
| **New for each epoch** (chosen) | **1,024 ms** | 0 / 717 | 0 / 467 | 0 / 257 |
| New for each epoch | 2,048 ms | 0 / 708 | 0 / 449 | 0 / 255 |

Without a recovery epoch, no option had a timeout, and the successful opens were within 9% of the first row's. A longer delay no longer starves an
opener: it yields after 8 retries if another has won, so the long delays occur mostly while none wins.

The new case of `RacingOpenScenarioTest` fails in 4 of 5 seeds without the fix. With it, the instrumented build of 444716e8 passed seed 91001 at a similar load
average. That run also had consumers, and a seed does not fix the processes' timing, so the simulator is the better evidence.

## A longer backoff

2027-01-08. One of that test's five seeds began to fail after unrelated changes: no opener won for 12 s. Five seeds had been too few to show how often that happens. In 300 seeds, these many had a timeout:

| First and greatest delay between epochs | Seeds |
|---|---|
| 2 and 1,024 ms (before) | 7 |
| 2 and 2,048 ms | 1 |
| **8 and 2,048 ms** (chosen) | 0 |

Sixteen openers need a gap of five round trips between each other's seals, and the delay took most of the timeout to grow that far. The test without a recovery epoch passed all 300 seeds in each case. The race stays random, so
a timeout is rarer, not impossible.

## Still open with slow round trips

2027-01-10. Found by a developer (a model). `FaultRunIT.keepsGuaranteesUnderRandomFaults` failed on two cores that it shared with other work, at a load average near 100. In a stable period, 25 opens of the most contended log timed out
with "concurrent opens keep raising the epoch". It had no other violation. No further fix was tried. `RacingOpenScenarioTest.noOpenTimesOutWithSlowRoundTrips` is expected to fail.
