# One estimate of the cluster's time per client

Topic: time. Date: 2027-01-10. Result: Appends wait for a quorum's time after any sign of a clock fault, so no wrong clock of a writer dates a log in the future.

## Problem

Timestamps never decrease, so one future timestamp dates all later records of its log. Reviewers (models) and two expected failures showed four ways to get a wrong one:

- `importRecord` accepted the year 2099, or microseconds in place of milliseconds. The time outlasted takeovers, truncations and even a deletion.
- A jump of both local clocks resembled a pause, so it started no hold. The next record was a day ahead.
- A hold ended after 2 s, answered or not.
- No estimate counted if its round took over 0.5 s, so a writer on a slow path was never corrected.

Each earlier fix had added a mechanism: an estimate from an open's grants, a query, a reference clock per event loop, a corrector, a steady clock, and a clock in every log.

## Design

`ClusterClock` is the wall clock plus one offset, shared by all event loops of a client.

1. **A sample is an interval.** A node's clock showed T during the request, so it now shows between T and T plus the resolution plus the time since the request was sent. That time is taken from
   the local clock that has advanced more, so a sample stays true if one of them jumps or stops meanwhile.
2. **A quorum gives an interval for the true time.** Its lower end is the greatest time that a quorum has reached, and its upper end the least that a quorum has not passed. Each quorum includes a correct clock.
   With three answers both ends are medians. With two it spans both, so one wrong node only widens it. This one rule replaces the search for the quorum that agrees best.
3. **The offset moves only into that interval.** A correct local clock is therefore never changed by whole seconds or by a slow path.
4. **Any gap of 0.5 s in the wall clock makes the estimate unconfirmed**, as does a divergence from the monotonic clock or the loss of all connections. Appends are then held until a quorum of zones answers.
5. **A held record has its predecessor's timestamp**, and its release dates it by its age. [held-appends](held-appends.md) gave up corrections in both directions, because a lowered timestamp could fall below a stored bound.
   Starting from the bound needs only one direction.

The hold has no limit. Its query uses the append connections of the loop's logs, another log at each tick, and any node of a zone serves. A writer that gets no answer could not have committed either.
If the voters refuse the query for good, the writer fails as its appends would have. At feature level 6 the request is `GetTime`, which waits for no disk. At level 5 it is a status request, with whole seconds.

**Safety (R28, R29).** Only records that were never sent change, and only upward, so every stored bound holds. A clone may date a held append differently, which leaves its outcome unknown, as before.
A record that is not imported never precedes its epoch's opening, which the export's search for foreign segments assumes.

## The error bound

With correct clocks in a majority of zones, the true time is in the interval, and so is the estimate. `ClusterClock.computeMaxErrorMillis` returns the greater distance to its ends, plus 500 ppm of the time since, plus 0.5 s for a jump that is too small to detect.
That value also covers disagreeing nodes, and can then be large. If the answering nodes are correct, the error is at most the resolution, the duration of the comparison, the drift and that 0.5 s. The [manual](../docs/develop/client.md#timestamps) has the sizes.

Two things are outside the bound, and matter to anything that declares a time complete:

- A stop of both local clocks that ends no connection is invisible until the next query, up to a minute later. Its timestamps are too old, never too new.
- A timestamp is the time of acceptance. An append has no timeout, so a record can commit arbitrarily long after its timestamp. An imported record can have any past time.

## Options

| Option | Outcome |
|---|---|
| The time in every ping response, as a reviewer proposed | Liveness pings have no request id, so their answers have no send time, and give no upper end. A request of its own also keeps the new format away from level 5 by construction |
| A table of the latest sample per zone, widened at each gap | On paper only. Samples from before a pause would confirm the estimate whenever the requests failed at once |
| The midpoint of the interval | On paper only. With one zone down and a node ten years off, it is five years off, where the nearest end is right |
| Discard every sample that spans a pause | A process that keeps pausing never commits. The query discards one slow result, accepts the second, and ignores samples older than 10 s |
| Timestamps from the monotonic clock, as before | Needs both clocks at every append. With the wall clock alone, every fault that matters shows as a gap since the last tick |

**What failed.** The first version discarded the slow samples, but not the requests still in flight. A third zone's late answer then completed the second round, and dated a record 8 s ahead.
`appendAfterAJumpOfBothClocksWaitsForLateAnswers` found it. The first warning about a future log looked at the entry before the open segment's timestamp was added, and so missed the first takeover; a run against real nodes showed that.

I expected less code. The six deleted classes had 466 lines, and the new package has 583. What shrank is the state: no log and no event loop has a clock of its own.

## Imports

An import is refused beyond the estimate plus 2 s, which covers an error of 1 s in each of two clusters. While the estimate is unconfirmed, the check uses the local clock that has advanced more, so that a suspension refuses
no valid record. A jumped clock can then admit a future time, so such an import is held too, and limited to the confirmed time plus 2 s.

That limit contradicts the promise of a refusal (KI-350). The call assigns a sequence before a quorum has answered, and cannot distinguish a jump from a suspension or a pause. A refusal would therefore have to block the call, or stop the writer.

`log import --cap-timestamps` at first lowered each timestamp to its machine's clock. With that clock an hour ahead, through libfaketime, the client refused the lowered timestamps and the import failed. A slow clock would have lowered valid ones.
The import now offers each timestamp unchanged, and appends a refused batch with the cluster's time. The same run then completed. The check before an import still uses the machine's clock, because the client's API does not expose the cluster's time (KI-351).

## Logs that are already in the future

| Option | Assessment |
|---|---|
| Lower the bound at the next open | The log's timestamps would decrease, and the binary search by time would return wrong sequences |
| Lower it once all records are truncated | Happens in ordinary operation. If the nodes' clocks were set back, a live log's readers would see a decrease that nobody asked for |
| **Lower it when a deleted log is opened again** | An explicit act, which waits for the consumers and leaves no record. Sequences, epochs and outcomes continue. It needs no new call or format |

Only a lead of over a day is dropped. A smaller one ends by itself, and is what ordinary clock errors produce. Until the deletion, each open warns.

## Measurements

The append reads one clock and one volatile field, where it read two clocks and three. `AppendBenchmark 400 200000 10 1000` ran five times alternately, on a loaded 32-core machine. Each figure is the mean of a run's last 5 s.

| CPU time per record | Before | After |
|---|---|---|
| Producer thread | 1.02-1.09 µs, median 1.03 | 0.95-1.01 µs, median 0.99 |
| Event loop | 2.07-2.18 µs | 1.98-2.19 µs |

The cost is one round trip for the appends that follow a pause of 0.5 s. Against three real nodes of 0.3.1, the first record after each of three pauses of 2 s was within 2 ms of the true time.
In that run a client of 0.3.1 had dated the log 2099. After the deletion, both releases' clients gave it the current time.

## Tests

`RunningClockScenarioTest` and `SlowClockVoteScenarioTest` run at both feature levels. Seven tests of the former and three of `FutureTimestampScenarioTest` fail without the change. `TimeIntervalTest` checks the bound on random samples.
Random runs without drift now check that no timestamp is ahead of all nodes. The earlier code failed that in 1 of 300 seeds, by 66 s, and this code in none of the same 300 or 700 others.

The change of random numbers made `repeatedLossesKeepTheHeapBoundAndTruncationsEndTheWait` fail, as 4 of 30 seeds did before it. At the replica limit, each expiry of tombstones admits some logs, and the last ones commit after 60 or 90 s.
The test allowed 60 s per append in the order of its list, so it passed or failed by which log came first. It now requires progress in every 60 s, and the end within 120 s. The wait itself is [open](recovery-at-replica-limit.md).
