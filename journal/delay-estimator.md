Superseded in part by [flush-spacing](flush-spacing.md): a steady stream waits for a longer deadline.

# One delay estimator, and one flush rule

2027-01-08

## Problem

Five classes kept their own history of the same acknowledgements: `LagMonitor`, `QuorumWaitMonitor`, its sampler, `DegradationTimer` and `FlushTrigger`.
The p99 recovered from a slow path only after 1 to 2 s. In a zone loss, the flush wait was the largest stage of our own. A writer of 12,000 records/s used 0.34 cores.

## Decision

`DelayEstimator` receives every commit of an event loop. It gives the flush trigger a mean round trip, passes the samples to the read window, and gives the placement
one delay per node: the greater of its quorum wait and its lag. It is keyed by node, not by route, because a destination is a node that some other route used.

| Part | Before | Now |
|---|---|---|
| When a node is left | Three rules: a lag of 500 ms, a sustained failure, a quorum wait | Its zone has a node with less than half of its delay |
| Repeated moves | A backoff of their own, and two memories | The same rule, since each return needs twice the delay |
| Poll interval | A doubling of its own | The shared `Backoff` |
| Which logs move | Each after its next commit | The same, and each tick 100 further logs that have appended to their segment |
| Flush deadline | 0.7 ms, or up to 4 ms by the excess over twice the least round trip | A third of the mean round trip, from 0.7 to 2 ms |
| Baselines of the commit latency | Two | One, in `ReadWindow`, because it depends on the window's size |

The client is about 70 lines shorter, not the 600 that I aimed at. The load limits, the reservation and the wait for a returning zone each have a scenario that needs them.

## Flushes

A profile of the writer's I/O thread showed no hot spot: 38% in socket writes with TLS, 23% in reads, 19% in `epoll`, and 45% of all in system calls. Its cost follows the number of flushes.

Separate runs differ too much to compare rules, so all writers switched the rule every 2 s within one run: nine nodes, 24 writers, 300,000 records/s, TLS, and a zone paused from second 40.
Cells are medians over 6 seconds before the loss; and over 10 seconds during it, in ms.

| Deadline | p50 | p99 | Flush wait at the p99 | Cores of all nodes |
|---|---|---|---|---|
| The old rule, with an approximated minimum | 5.23; 5.28 | 12.4; 23.0 | 2.1; 3.9 | 10.4; 6.24 |
| 0.7 ms | 5.15; 4.61 | 13.2; 18.9 | 1.1; 2.0 | 9.27; 6.06 |
| 1.4 ms | 4.94; 4.99 | 11.0; 31.0 | 1.8; 1.8 | 9.14; 5.59 |
| **A third of the round trip, up to 2 ms** | 5.15; 4.96 | 13.2; 17.9 | 2.1; 2.1 | 9.36; 5.72 |
| Half of it, up to 4 ms | 5.18; 5.52 | 12.5; 21.8 | 2.9; 4.1 | 9.27; 5.82 |

The p99 does not separate the rules. The cap halves the flush wait in the loss. A third was kept over a constant because it stays at 0.7 ms on a fast network, and still flushes less in a slow one.

On one 8-vCPU VM: `--logs 400 --rate 12000 --zone-rtt 1500us`, TLS, 10 s after 15 s of warm-up, alternating.

| | 0.2.0 | Now |
|---|---|---|
| The I/O thread's cores | 0.35, 0.34, 0.26 | 0.29, 0.25, 0.27 |
| The library's cores, with the compiler | 0.46, 0.43, 0.33 | 0.37, 0.32, 0.36 |
| p50; p99, ms | 3.8, 3.6, 3.1; 8.6, 6.7, 4.9 | 3.8, 3.4, 3.8; 7.7, 6.0, 7.0 |
| p99.9, ms | 13.1, 9.0, 7.7 | 18.9, 14.0, 15.4 |

By itself, in one pair of runs of one build, the rule took the I/O thread from 0.33 to 0.23 cores and the nodes from 163 to 118 us per record. **The target of 0.22 is missed.** The higher p99.9 predates this change, and was not traced.

## Slow paths

Six nodes and three writers on one 8-vCPU VM, with 12,000 records/s and a zone paused. One path is 15 ms slower from second 28. Values are the p99 of seconds 28 to 32, in ms.

| Build | Runs |
|---|---|
| Before | 24, 29, 7.6, 11, 6.1; and 22, 23, 26, 21, 22, where the writer stayed until the end |
| With the estimator | Two runs in which the writer stayed: 21 to 28 until the end |
| **Also: a delay that has ended is forgotten** | 44, 6.2, 8.6, 6.7, 4.6; and 24, 39, 24, 47, 26, then 7.0; and 21, 22, 21, 20, 23, 23, then 5.3 |

- **Why recovery took 2 s.** The first move came within 300 ms. But each rarely written log then sent one more record on the slow path, and 400 such records are more than 1% of a second.
- **Why a writer stayed.** I suspected the load limits. A trace showed that the writer had left the zone's other node in an earlier burst, and remembered that delay for 60 s.
  A delay is now ignored once the node in use has had a whole second without one, because it then did not follow the writer.
- **A first version of that rule** counted a second without a *sustained* delay. Where starvation follows the writers, one seed made 80 rolls against a limit of 64.
- **A node's old samples** made the writer leave it again 50 ms after returning. They are now discarded when it is used again.
- **Pending reservations raised the zone's mean load**, and with it the limit of the next writer. One seed put 10 writers on a node whose limit was 9. The mean now counts no node with more than one writer above the source.

So the p99 recovered within the fault's first second in one run, and only after 5 or 6 s in two. I did not trace those. Each node had one writer of about equal load, and the load limit
lets a writer join another only while it is the heavier one, so I suspect that limit. The first of the three runs lacked the last three changes below. In the simulator the first roll completes within 300 ms; **200 ms is not shown**.

| Scenario on that VM, first run ever | Before | Now |
|---|---|---|
| `narrow-path`, at 36,000 and 39,000 records/s: seconds 28 to 33 | 28, 49, 54, 46, 48, 9.3 | 30, 9.2, 8.8, 11, 16, 5.3 |
| `dead-node`: seconds 28 to 31 | 1,335, 432, 17, 11 | 1,597, 827, 38, 7.1 |

A move cannot shorten the second case: a log must first commit its records in flight, which waits for the controller's substitute.

## A zone's loss and return on one machine

Three nodes and three writers on that VM, with 24,000 records/s and TLS, alternating. Two runs of `zone-pause`, then one of `zone-kill`.

| p99, ms | 0.2.0 | Now |
|---|---|---|
| Worst 10 s before the loss | 10.4, 12.2, 12.2 | 6.0, 17.4, 13.1 |
| The loss's first second | 28, 24, 44 | **55, 96, 94** |
| Worst 10 s during the loss | 15, 17, 22 | **24, 53, 53** |
| The worst second of the return | 22, 20, 49 | **44, 51, 62** |

**Both spikes are about twice those of 0.2.0, and neither is fixed.** The build before this change had 167 and 83 in the first second, at 36,000 records/s. Such a VM is short of cores: its JVMs compile all through a run.
One profile of each version compared the spike's two seconds with the two before. In the loss, the compilers took 2.4 s more against 1.6 s on 0.2.0, and the disk threads 0.85 s against 0.18 s, nearly all in the allocation of buffers
for the replay's responses. That code has not changed, so I suspect the first touch of fresh pages. In the return the two profiles were alike, and that run of 0.2.0 had the higher spike, 101 against 54 ms.

## What sets the p99 in a zone loss

On the nine nodes, with 3 s of retention, a typical second of the outage has a p99 of 12 to 15 ms. About every fourth second has 40 to 110, and those decide the worst window.
Each belongs to one writer. Most coincide with a move, so I suspected the moves. But at five of the nine moves that I checked, the probe of that writer to that one node shows the same episode: its round trip rises
to 60-130 ms and falls again within 250 ms, mostly without stolen CPU time. The move follows the episode. The probe's own p99 hides it, because only a third of its rounds use that node.
No move can mask so short an episode. Only a spare copy could.

| Tried on those machines | Result | Kept |
|---|---|---|
| Reno against BBR, each writer alternating every 10 s | Seconds of a writer with a p99 above 30 ms: 36 against 42, of 632 each. Equal medians | No |
| The read window as it is, with 28 s of records to replay | Worst 10 s p99 35.8, probe 61; longest replay 8.5 s | Yes |
| It follows the mean latency instead of the least | 44.3, probe 33; 12.1 s | No |
| It is limited to 600 kB | 34.8, probe 19; 21.4 s, and 10,109 failed appends | No |

The last three are single runs.

The standard run, with 60 s of retention, came last. The hosts had become much busier, so these figures do not compare with [the earlier ones](slow-paths.md#with-60-s-of-retention), and 0.2.0 was not run beside them.
No nine-node run, and none of the comparisons with 0.2.0, had the last three changes under [Slow paths](#slow-paths).

| p50 before | Worst 10 s p99: before, during, after | Probe | Flush wait at the p99, during | Failed appends | Writable | Replay: median; longest | Nodes, us per record |
|---|---|---|---|---|---|---|---|
| 6.3 | 21, 93, 58 | 21, 55, 23 | 2.6 | 133 | 0.54 s | 5.6 s; 19 s | 41.2 |
| 6.2 | 20, 51, 64 | 19, 44, 23 | 2.9 | 0 | 0.56 s | 4.2 s; 23 s | 41.4 |
| 8.2 | 31, 387, 346 | 24, 95, 27 | 2.4 | 499 | 0.57 s | 5.9 s; 28 s | 41.6 |

The failed appends probably belong to ordinary takeovers whose replay waited behind the lost zone's for more than the 10 s after which the generator sheds: the slowest took 13 s in those two runs and 9 s in the other.
With a slow disk and three pauses of another node, the worst 10 s p99 was 16.6 against the probe's 7.5. No run had a violation. **The target for a zone loss is still missed.**
