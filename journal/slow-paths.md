Superseded in part by [delay-estimator](delay-estimator.md): one estimator measures waits and lags, and rarely written logs move too.

# Leaving slow paths, and deleting the hedge

2027-01-08

## Problem

While a zone is down, every commit waits for both other zones. One slow path then sets the cluster's p99 for the whole outage. Version 0.2.0 counted a
node as slow only if it trailed by a whole 50 ms tick for half a second, so a path that was 15 ms slower was never left: on one machine the p99 stayed at
21 ms for as long as the fault lasted. A move then visited every log in the order of its open, at 2,000 a second.

## Measurement first

A baseline that runs before or after cannot separate the hosts' delays from ours. `bench/run-machine` now runs a probe beside the product: 100 rounds a second from
every writer, each 1 KiB to one node per zone, in turn. Probing every node in every round was rejected, because at 36 nodes it would send half as many packets as the product.

The faults `slow-path`, `slow-node` and `narrow-path` act inside the writer's process, through a preloaded library. The zone proxy was the first idea, but it would
carry all traffic all the time, and the slow node has to be chosen after the writers have placed their logs. `narrow-path` and the scenario `dead-node` have not been run.

## Design

| Part | Choice | Why |
|---|---|---|
| Signal | The *quorum wait*: from a frame's first acknowledgement to the one that completes its quorum, as a mean per tick | A starved writer delays all acknowledgements equally, and a spare voter delays nothing, so neither moves logs |
| Threshold | Above 4 ms and above the first acknowledgement's latency, in three of the last eight samples | A single stall of any length makes at most two samples |
| Destination | A node of that zone whose poll, and whose own last wait, took under half of the current wait | With a distant zone, all its nodes are equally slow |
| Order | A log rolls after its next commit, at most 128 at a time | Hot logs go first without sorting, idle ones never move, and no timer or scan remains |
| Herd | The destination's estimated capacity, or one writer above the zone's mean if its loop would not saturate | See below |

### Wrong guesses

| Version | Result | Change |
|---|---|---|
| Poll at once after every move | With 50 ms between zones every node has a wait, so 100 simulated writers made 28,348 rolls in 10 s; the limit is 80 | Only after a move for health |
| Judge destinations by the same third-largest sample; then by their peak | Where slowness follows the writers, four of them made 87 to 94 rolls; the limit is 64. The peak alone did not help | A node that was left is no destination unless it is twice as fast |
| Any node may exceed its zone's mean by one writer | Six nodes at 200,000 records/s, whose loops were over 90% busy: in one of three runs the p99 became 672 ms, against 21 to 41 on 0.2.0. The other two did not get away | Not beyond a saturated loop |
| Only the 70% estimate of 0.2.0 | Nine nodes at 100,000 records/s, with loops half busy: the writer stayed in three of three runs, at 21 to 23 ms. The estimate scales fixed costs with the load | The rule above |
| A poll waits for every responsive channel | An idle control channel to a silent node still counts as responsive. Its eight writers waited for the same timeout and chose the same node | A poll omits voters whose append channel is silent |

With the final rule, on one machine (nine nodes, 100,000 records/s, TLS, a zone paused, three alternating runs), the writer leaves the path, and the p99 of the
later seconds is 6.2 to 12.5 ms, against 20.5 to 22.4 on 0.2.0. **The p99 recovers after 1 to 2 s, not after 200 ms**, so the phase's p99 is 19.1, 9.2 and 19.1 against
21.5, 20.7 and 21.2. In the simulator the first roll completes within 300 ms. [figures-0.3](figures-0.3.md) has those runs.

## Nine nodes

Nine 8-vCPU nodes and 24 4-vCPU writers on shared hosts, whose default congestion control is BBR. 10,000 logs, 300,000 records/s, TLS, 3 s of retention. Zone a and its
writers pause at second 10, for 15 s (marked *) or 10 s, and the others take over and replay its logs. Every run that produced a result is listed. Values are the worst 10 s p99 in ms
during the loss. "Moves" is the design above; "spread" also divides each thread's logs between two partitions (commit 9cabfecd).

| Build | All writers | Median writer | Probe | `node_queue` at the p99 | Nodes, us per record |
|---|---|---|---|---|---|
| 0.2.0, with its hedge and Reno | 78*, 61*, 61, 58† | 43, 32, 35, 40 | 25, 17, 21, 18 | 1.6, 1.9, 2.1, 1.5 | 29.4, 29.8, 31.2, 32.6 |
| Hedge, moves | 477*, 140* | 236, 132 | 28, 15 | 61, 15 | 34.9, 33.7 |
| Hedge, moves, spread | 196*, 569* | 165, 349 | 24, 19 | 18, 76 | 35.6, 35.7 |
| Hedge, Reno, no moves | 500 | 186 | 40 | 110 | 41.1 |
| Hedge, Reno, moves | 3,867, with 4,871 shed | 139 | 96 | 5.6 | 41.5 |
| No hedge, no moves | 782 | 32 | 47 | 1.1 | 38.8 |
| No hedge, Reno, no moves | 34 | 31 | 22 | 2.9 | 37.9 |
| **No hedge, moves (kept)** | 276, 63, 54, 47† | 33, 40, 44, 38 | 34, 21, 16, 15 | 1.1, 3.3, 4.1, 3.3 | 38.5, 38.2, 38.3, 40.2 |
| The same with huge pages for the memory tier | 61 | 30 | 43 | 4.2 | 36.7 |
| No hedge, moves, spread | 111, 42, 34† | 38, 35, 33 | 30, 21, 15 | 2.5, 3.3, 5.6 | 39.3, 39.0, 39.2 |
| No hedge, Reno, moves | 42, 36, 66† | 34, 33, 32 | 18, 24, 24 | 2.1, 2.9, 1.9 | 38.8, 39.1, 38.9 |

† One writer machine of zone a was lost, so these runs had 2% less load, and in two of them the final check missed its logs. The runs marked * are longer, which lowers their CPU time per record.
These builds had the rule "one writer above the mean" without its bound, except the one with huge pages, which had the 70% estimate.

- **The hedge had become harmful.** I first blamed the new moves, since 12 of 16 writers moved within 1.3 s of the loss. Without moves it was as bad. A profile of two nodes showed
  `DuplicateVerifier` and slot lookups. Since [cloned-processes](cloned-processes.md), a stream belongs to one connection, so each hedge binds all slots again and makes the node read back
  the repeated records. That loads exactly the node that is already late. Deleting the hedge took the median writer from 132-349 ms to 30-44.
- **Its cost:** a single stalled connection during a zone outage now delays commits until TCP recovers or the connection is replaced. The 782 and the 276 each belong to one writer, with
  1.1 and 0.8 cores of steal, whose connections to both zones were slow. No run of 0.2.0 had that, so its hedge may have masked it.
- **Moves show no gain on these hosts.** All paths are slow at once here, and there is no faster node to go to. They help where one path is slow.
- **Spreading shows no gain either:** 34 to 111 against 47 to 276, with equal medians. It costs the library 33.0 to 33.5 us per record against 28.8 to 32.6. It was removed. It is the one design
  that addresses a writer whose connections are all slow, so it deserves more runs.
- **Reno may matter after all.** Without the hedge, its four runs gave 34 to 66, and the nine with BBR 34 to 782. The BBR runs had single seconds of 100 to 400 ms in mid-outage, mostly in the
  `network` stage. That is too few runs to bring back a setting that [broke other systems](default-congestion-control.md).
- **Nodes use a fifth more CPU time than 0.2.0 in these short runs,** although they do not on one machine. Huge pages account for about 2 of the 7 us. The rest was not found; the memory tier grows further
  since [files wait for a checkpoint](node-deletions.md), and page faults are expensive on these hosts. In the long runs below, the difference is 3 to 11% between neighboring runs.
- In eight of these runs the slowest open took about 3.2 s. That was [a paused holder of the tail](unresponsive-holder.md), which 0.2.0 has too.

### With 60 s of retention

The same machines, `workloads/zone-loss.yaml`, and the zone paused from second 60 to 80. The runs are in order.

| Build | p50 before | Worst 10 s p99: before, during, after | Probe | The loss's first second | Shed | All logs writable | Replay: median; longest | Nodes, us per record |
|---|---|---|---|---|---|---|---|---|
| About 6aa37f09 | 6.9 | 24, 42, 27 | 13, 82, 10 | 45 | 292 | 3.2 s | 4.4 s; 28 s | 43.1 |
| 0.2.0 | 5.8 | 18, 66, 29 | 12, 180, 15 | 142 | 85,379 | 3.1 s | 4.1 s; 39 s | 40.6 |
| About 6aa37f09 | 7.5 | 21, 55, 47 | 11, 89, 14 | 47 | 178 | 0.71 s | 2.5 s; 37 s | 44.1 |
| 0.2.0 | 7.4 | 19, 71, 24 | 11, 33, 11 | 164 | 13 | 3.2 s | 5.3 s; 28 s | 40.9 |
| cfbb8947 | 6.8 | 17, 56, 38 | 10, 53, 8 | 89 | 0 | 0.51 s | 3.6 s; 26 s | 43.5 |
| 0.2.0 | 5.2 | 16, 93, 32 | 8, 62, 7 | 172 | 1,578 | 3.2 s | 3.5 s; 29 s | 39.3 |
| cfbb8947 | 5.5 | 15, 57, 31 | 8, 35, 7 | 62 | 0 | 0.54 s | 3.7 s; 27 s | 40.6 |
| cfbb8947 | 5.1 | 19, 60, 24 | 9, 53, 7 | 56 | 0 | 0.59 s | 2.2 s; 14 s | 40.4 |

No run had a violation. Between the two builds lies the fix for the paused holder, which removed the 3.2 s and the shed records.

The replay saturates the machines and delays the probe too, so here the probe is no independent floor.

## Not done

- The target, 15 ms or the probe plus 5, is missed before, during and after the loss. The loss's first second is still 45 to 89 ms, against 142 to 172 on 0.2.0.
- The replay still takes 14 to 27 s on the last build, and no profile of it was taken.
- Not built: one delay estimator per route, one disk queue, tails pushed from the committed frame. Not run: 36 nodes, a slow disk on separate machines.
- At the p99, the flush wait (`client_queue`) is 3.5 to 6.0 ms in every build, because the flush trigger lengthens its delay when the round trip grows. It is the largest stage that is ours.
