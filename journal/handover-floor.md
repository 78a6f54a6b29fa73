# The floor of a handover

2027-01-08

## Problem

The [planned handover](planned-handover.md) missed every target, and had not been profiled. Its figures came from one VM on which the delay proxy alone used 1 to 3 cores.

## The critical path

| Case | Round trips | Of these with a journal write | At 2.4 ms and 0.6 ms |
|---|---|---|---|
| Planned, after the release: both seals, the entry, the first append | 3 | 3 | 9 ms |
| The same if a voter is late or lacks the commit position, which needs a marker | 4 | 4 | 12 ms |
| A killed owner: the probe for the epoch comes first | 4 or 5 | 3 or 4 | 11-14 ms |

These hosts' probe has a median of 2.4 ms and a p99 of 7 to 8 ms. One slow round trip in three thus puts the p99 at 14 to 15 ms before any work of ours, and the release's own RPC comes on top.

## Measurements

Three clusters, each of three 8-vCPU machines with TLS, and a 4-vCPU machine for the new owner, the old one and a bystander. Each cell has one run per cluster, in ms.
The hosts were busier than for the floor above: the probe's p99 had been 19 to 24 ms in the preceding minutes.

| Arguments of `bench/HandOverLogs.java` | p50 | p99, or the worst of 20 | Bystander's worst 1 s p99 | The same with `cold`: p99 |
|---|---|---|---|---|
| `released standby 20 30000 1` | 13.9, 20.0, 16.3 | 36, 31, 31 | 10, 11, 11 | 1,095, 732, 958 (one log) |
| `released standby 1000 100 1000` | 26, 24, 24 | 54, 67, 48 | 17, 20, 82 | 4,422, 3,557, 3,924 |
| `killed standby 400 100 400` | 99, 124, 61 | 107, 139, 65 | 13, 14, 10 | 1,951, 1,912; a third outlasted its cluster |

The preparation took 18 to 24 s, during which the bystander's worst second was 26 to 167 ms. **Every target for the pause is still missed.**

A deploy of 12 writers on nine nodes, with 4,800 logs and 144,000 records/s, one run each. A third of the logs belong to killed processes, and times run from the order.

| | p50 | p99 | Worst 10 s p99 of unmoved logs | Probe |
|---|---|---|---|---|
| `rolling-deploy`: abrupt and cold | 1,524 | 2,261 | 40 | 8 |
| `planned-deploy` | 25 | 220 | 45 | 21 |

A lost zone's 3,334 logs were writable after 0.31 to 0.57 s in eight runs on nine nodes. 13,334 logs were not run.

## What is above the floor

- **One log.** In the quietest run the median was 9.9 ms: 0.6 for the release, 6 to 8 for the open and 3 for the append. That is the floor. The first handover of a process is nearly always the worst,
  and 7 to 20 ms of it pass in the benchmark's own release code, which is cold. It was left in the figures.
- **400 logs at once** are bound by the new owner's I/O thread, at 150 to 300 us per open. Its profile is flat: 14% socket writes, 13% page faults, and a fifth in interpreted or first-tier code.
  The optimizing compiler was busy during the whole takeover.

## A longer warm-up lost

| Warm-up; p99 for 400 killed logs | One VM, no added delay | Nine nodes, several warm-ups at once |
|---|---|---|
| **2,048 rounds, 16 at a time (kept)** | 107, 62 | 94, 160 |
| The same, half of them against an owner that still appends | 70, 72 | |
| 8,192 rounds, 64 at a time | | 85, 175 |
| 8,192 rounds, half against such an owner; 128 and 64 at a time | 47, 49 | 141 |

Four times the rounds meet the target of 60 ms on a quiet loopback, but gained nothing between machines. There they took 27 to 40 s instead of 19 to 29, and loaded the cluster four times as much.
The client is unchanged. A shorter pause needs fewer round trips, which is a change of R9.
