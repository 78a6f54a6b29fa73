Superseded by [read-scheduling](read-scheduling.md).

# Admission of replays, and tails during a fault

Real runs used three nodes and two generator processes on 10 cores and one disk. Each is one run. Simulated times come
from the cases of `ReplayScenarioTest` and `TailScenarioTest`, five seeds each.

## Problem

In the zone-loss runs on separate machines, a takeover that replays before it appends waited up to 20 s, and 11 tailing
readers fell behind truncation and stopped. Both have one cause that is reproducible here. Each waiting replay stood in
the page limiter's queue, so 13,334 of them were ahead of:

- every later replay;
- the second page of every running replay;
- the pages of a tail that had to catch up, as it must whenever its log's segment closes before the last push.

A fourth fault was in the same place. A replay without a quorum held its permit for 1 s, so at most 32 started per second.

## Options

| Option | Result |
|---|---|
| One queue in arrival order (before) | See below |
| Newest first | Not built: continuous arrivals starve the oldest, whose timeout has not even started |
| Pages strictly before admissions | Not built: eight long replays fill all 32 permits and block every new one |
| Pages and admissions in turn, one each | Not built: replays with many pages are admitted faster than they end, and the page queue grows to four entries per replay |
| A priority in the API | Not built: the default would still be wrong |
| **All waiting replays share one entry of the page queue, and it serves the oldest and the newest alternately** | Chosen. One replay starts per pass over the page queue, so that queue stays short |

A query that lacks a responsive quorum, or that an unfinished open blocks, now releases its permit after 1 ms. Releasing
it at once would start thousands of queries in one iteration of the loop. When the quorum returns, these replays wait
for admission again, so their pages do not fill the queue. The first query no longer passes through the query limiter,
where a blocked one would hold a second permit for 0.2 s.

| Measure | Before | After |
|---|---|---|
| `cold-replay-takeovers.yaml --processes 2`: single takeover to first append, p50, p99 and maximum | 16.6, 6,455, 6,652 ms | 12.2, 602, 877 ms; on later code 11.7, 872, 1,352 |
| The mass replay's longest replay in those runs | 7.0 s | 5.9 s; 4.9 s |
| Simulated: a two-page replay and a tail that start behind 10,000 replays | 1.30-1.35 s | 5-102 ms |
| Simulated: replays done after 1 s and after 6 s, if 245 of 500 have no quorum | 39, 200 | 255, 255 |
| Simulated: the last of 500 replays without a quorum fails, with a timeout of 10 s | 25.8 s | 10.4 s |

The remaining p99 is about as long as the mass takeover itself (0.7 and 0.9 s): an open still waits behind the earlier opens. A replay that
starts *during* the burst cannot be told from the burst's own, and may wait as long as they do.

## A tail whose node falls silent

The guess was that a tail waits for the 5 s disconnect. It does not, but it waited for two other things:

1. Pushes are not responses, so a connection that only received pushes counted as idle and was pinged after 1 s, not 0.1 s.
   The loaded runs hid that: credit grants and the queries of silent tails kept a request pending.
2. It then queried a quorum and read the missed records as pages, through the queue above.

A subscription now makes its channel expect a message at every tick. That costs up to 10 pings per second on a subscribed
connection that is otherwise silent. After a silence the tail subscribes to the next voter at its next sequence, without a query.

Delivery is measured from the append's scheduled time. The node or zone was stopped with `SIGSTOP`.

| Longest delivery | Before | Admission alone | Both changes |
|---|---|---|---|
| Simulated: one quiet tail, its node paused | 1,095 ms | | 345 ms |
| Simulated: its zone is cut off, and the log is taken over | 1,029-1,079 ms | | 281-332 ms |
| Simulated: only the writer cannot reach its node | 125-137 ms | | 125-137 ms |
| `tailing.yaml --rate 30000 --processes 2`, a zone stopped | 371 ms | | 336 ms |
| The same with six nodes, one stopped | 356 ms | | |
| 100 logs, all tailed, 20,000 records/s, a zone stopped | 385 ms | | |
| `cold-replay-takeovers.yaml --processes 2 --set tailing.logFraction=0.25`, a zone stopped 1 s before the mass takeover | **5,964 ms** | 897 ms | 827 ms |
| The p99.9 of that run | 1,884 ms | 582 ms | 512 ms |

The worst gap was therefore the mass replay and not the dead node. The 827 ms are the moved logs' own append latency, whose
maximum was 848 ms. No tail failed in these runs, which do not truncate during the mass replay; that the same wait stopped the
11 readers is an inference.

Also found, by reading: a tail that had left a silent node never returned to its own zone until its log moved, so its
pushes kept crossing zones. It now returns when the next era begins, like one that has left a lagging node.

Not tried: a silence threshold below 0.3 s. It is the channel's, and the writers and quorum calls share it.

## Stalls during a mass replay

On separate machines, a zone's mass replay raised the append p99 [for 12 s](cluster-tail-latency.md#during-a-zone-loss). **Three changes were
tried, none helped measurably, and none was kept.**

These runs give one machine about the same load per node: three nodes, one of them stopped with `SIGSTOP`, and `zone-loss.yaml` with
3,334 logs, 90,000 records/s and 2 takeovers a second, in three processes. About 1,100 logs are replayed in 3 to 5 s. They reproduce the
first second, with a p99 of 15 to 85 ms. They do not reproduce the sustained rise: later seconds mostly have 3 to 25 ms, with single ones up to 81.

### Profiles, on 10 cores

| Suspect | Finding |
|---|---|
| A saturated node loop | No. It used 50-63% of a core during the replay and 54-59% before. In the first 0.6 s it used *less*, 35-53%, while each node's compilers took up to two cores and the clients' about one each |
| Read work on the loop | `RecordRead` had about 8% of the loop's CPU samples in that time. None of the seven largest allocation sites was in the replay's code |
| New Netty chunks | Real: 19 to 26 ms each, mostly in the kernel's allocation of new pages. One run had one on a node, under `RecordBatch.encode`, and eight in the three clients. Two of those were 0.1 s after the takeover, in `SendQueue`; six came before it |
| Collector pauses | Each surviving client pauses for 12 to 33 ms, 0.7 to 2.4 s after the takeover. The nodes' pauses during the replay were 3 to 16 ms |
| The disk | With the read budget, a journal write averages 0.9 ms instead of 0.4, and takes up to 11 ms |

A wall-clock profiler that was attached during the run showed journal writes of 25 to 80 ms and a p99 of about 100 ms for three seconds. Timers
around the same writes showed none above 14 ms in runs without it. The profiles from separate machines may have the same distortion.

### Each change alone

An otherwise idle VM with 32 cores, four for each running node. The variants alternated, six runs each. Values are the median and range, for the
logs that did not move.

| Variant | Worst second's p99, ms | p99 over 9 s, ms | Longest replay, s |
|---|---|---|---|
| Default | 32 (15-81) | 19.5 (10.8-49.9) | 4.0 (3.7-7.2) |
| Every event loop allocates and keeps eight chunks at its start | 29 (18-41) | 19.3 (12.6-21.8) | 4.1 (3.7-6.1) |
| The read budget starts at its minimum, and a stalled write halves it instead of taking 6% | 55 (35-65) | 23.1 (16.1-32.6) | 4.4 (3.6-5.9) |
| Starting bulk reads gets at most a fifth of the loop's time, in slices of 0.2 ms | 49 (27-72) | 18.6 (17.0-42.2) | 3.8 (3.1-4.9) |

One run each of the first three variants had steal of about half a core or more. The kept chunks looked like a gain in their first pair on
10 cores, 32 against 85 ms. Three further pairs gave 24, 19 and 25 against 23, 37 and 20. A chunk's stall is about as long as the collector's
pause and the compilation in the same seconds, so removing it alone probably cannot show. It would cost 32 MiB and an estimated 160 ms per
I/O thread at every start.

The single slow seconds late in the replay are unexplained. Next: record the loop's and the journal's longest waits on separate machines without a
profiler, and warm up the client's takeover and replay code, as [replay.md](replay.md) proposes.
