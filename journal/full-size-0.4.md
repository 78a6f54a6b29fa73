# Where the time goes at full size (0.4.0)

Topic: measurements. Date: 2027-01-10. Result: With owner groups, writers stay on one saturated voter, and a probe's p99 of 50 to 58 ms becomes 15 to 16 s.

**Question.** The finished code had never carried the customer's load. How far is it from the limit, and why? One machine cannot carry 1.2 million records/s.

**Result.** The machines mostly wait, for one saturated voter that its writers do not leave. With owner groups, a probe's p99 of 50 to 58 ms becomes 15 to 16 s, and that outlasts the zone's return.
No run had a violation.

## Method

Five runs on the same 36 machines of 8 vCPUs and 102 of 4, within 20 minutes, each once. The hosts are shared but were fairly quiet: a node lost a mean of 0.3 to 0.4 cores, and a writer 0.1 to 0.2.
The least round trip is 3 ms, and traffic passes through tunnels that use the same vCPUs. A run takes about four minutes.

```sh
bench/run-machine --nodes NODES --writers WRITERS --index I --start-time TIME --tls tls --node-capacity 20GiB --logs 40000 --rate 1200000 \
  --warm-up 45 --duration 70 --linger 25 --set finalCheck.logFraction=0.005 --fault pause:a@30+20 VARIANT
# Standbys:  --workload workloads/owner-group.yaml --set 'group.failures=[{at: 30s, zoneIndex: 0, pause: 20s}]'
# Replay:    --workload workloads/zone-loss.yaml --set 'massTakeovers=[{at: 30s, lostZoneIndex: 0, replay: background}]'
# Bare TCP:  the same with --system tcp, and without --tls
```

The second run with standbys lasted 100 s, and profiled a third of its machines. `bench/summarize` starts one pre-touched JVM per core. Two at once exhausted a machine of 128 GiB.

## Latency

The limit of the slowest 1% is the probe: a round trip of plain TCP to two of three zones, on the same machines at the same time. Each cell has the median, the worst 10 s p99, and the probe's, in ms.

| Run | Before the loss | Zone a paused | After its return | Failed |
|---|---|---|---|---|
| Standbys | 11.8; 97 (40) | 17; **15,270** (58) | 16; **12,321** (34) | 18 operations, not traced |
| Standbys again | 12.7; **12,255** (34) | 18; **16,318** (50) | 15; **10,813** (37) | 26 operations, not traced |
| Replay | 7.0; 28 (26) | 11; **2,867** (47) | 7.4; 50 (19) | 2,438 appends |
| Replay on 0.3.1 | 7.1; 125 (21) | 14; 3,162 (65) | 9.0; 1,868 (32) | 6,245 appends |
| Bare TCP, fixed placement, no TLS or disk | 2.2; 74 (30) | 2.6; 1,425 (58) | 2.0; 20 (20) | 0 |

The second run began with a backlog from its warm-up, and its p99 was still 2.4 s at 50 s after the return. Bare TCP shows what a fixed placement costs: one of its nodes lost three cores, and its median writer had 23 ms.

## Phases and machines

Three values are for the median machine, the 90th percentile and the last, during the loss.

| | Standbys, first run | Replay | Limit |
|---|---|---|---|
| A writer's worst 10 s p99, ms | 387, 8,454, 22,675 | 97, 979, 4,358 | The probe's: 45, 55-100, 95-121 |
| Its new logs are writable, s | | 0.7, 0.9, 1.7 | 0.02: four round trips |
| They serve, s | The last after 4.1, or 2.9 in the second run, with detection | 8.6, 16, 39 | 1 for the detection; about 1 for a replay |
| At the p99: network, ms | 62, 204, 277 | 49, 133, 166 | |
| Node's queue | 5, 13, 33 | 4, 7, 16 | |
| Disk | 9, 19, 41 | 8, 11, 16 | |
| Wait for the log's 64 slots | Not recorded for groups; most of the rest | 0, 877, 4,293 | |
| Node: append loop running | 77%, 90%, 94% | 71%, 81%, 82% | |
| Its disk busy | 31%, 39%, 44% | 41%, 50%, 60% | |
| Cores of the process; of the machine (medians of 8) | 1.4; 3.3 | 1.6; 3.6 | |
| Writer: the same (medians of 4) | 1.1; 1.9 | 0.6; 1.4 | |
| CPU time per record, us: nodes; library (whole run) | 36; 63 | 41; 29 | Bare TCP's nodes: 7 |

## Why the last ones were last

- **They stayed on one node.** In both runs with standbys, the seven or eight writers of c12 had medians of 130 to 390 ms for the whole outage. Most other nodes of its zone gave 8 to 25 ms.
  c12 lost about one core. Its queue and disk took a few milliseconds and its receive queues were short, so the delay was in its path, and the node reported nothing. One writer moved onto it at second 32, and another returned at second 66.
  In the replay, the three slowest writers stayed on a node that lost 2.2 cores.
- **A backlog drains slowly.** A log of 3,000 records/s with 64 in flight falls behind above a mean of 21 ms. At 15 ms it recovers 0.4 s per second, and at 4.5 ms 3.7 s. So the median decides how long a fault lasts.
- **The loop's busy share says little about capacity.** It was 75% on a node with 174 MB/s, and 76% on one with 71 MB/s.
- A few writers lost one to two cores themselves. Nothing on the nodes can mask that.

## One machine

This does not show on one machine. With six nodes, 102,000 records/s, TLS and 1.5 ms between zones, the worst 10 s p99 through a zone's loss was 19.7, 11.7 and 10.4 ms, against 680, 26.2 and 23.6 for 0.3.1 in alternating runs.
The host was busy during the first pair.
