# Measurements

| Entry | Date | Result | Status |
|---|---|---|---|
| [load-generator](../load-generator.md) | 2027-01-06 | The generator runs an open loop, counts failures as infinite latency and verifies what it reads | Holds |
| [bench-scripts](../bench-scripts.md) | 2027-01-08 | One entry point and one list of faults for the scripts; why maxima were infinite without a failure | Holds |
| [benchmark-method](../benchmark-method.md) | 2027-01-08 | The generator adds no pauses of its own, and each phase has a bare TCP baseline | Holds |
| [append-stages](../append-stages.md) | 2027-01-08 | The client attributes an append's latency to its stages | Holds |
| [bookkeeper-comparison](../bookkeeper-comparison.md) | 2027-01-06 | How BookKeeper is driven and tuned under the same generator | Holds |
| [baseline](../baseline.md) | 2027-01-06 | The first version did not sustain 200,000 records/s | Holds |
| [release-figures](../release-figures.md) | 2027-01-08 | The figures of 0.1 on one machine | Superseded by [figures-0.2](../figures-0.2.md) |
| [figures-0.2](../figures-0.2.md) | 2027-01-08 | The figures of 0.2 on one machine, with those of replay, repair and one store | Figures superseded by [the manual](../../docs/reference/performance.md) |
| [figures-0.3](../figures-0.3.md) | 2027-01-08 | 0.3 alternating with 0.2.0, the first version and BookKeeper on one machine. Against 0.2.0 it leaves a slow path, but has a higher p99 at 400,000 records/s and at the start of a zone loss, and is usually overloaded at 550,000 | The last two sections hold |
| [healing-figures](../healing-figures.md) | 2027-01-08 | The healing times of builds before append frames | Figures superseded by [the manual](../../docs/internals/membership.md) |
| [fault-latency](../fault-latency.md) | 2027-01-08 | Heap growth, deoptimization and cluster states set the latency during faults. A zone loss still missed 10 ms | Holds |
| [cluster-scale](../cluster-scale.md) | 2027-01-06 | 36 nodes carried 1.2M records/s, but the network's own floor was above the latency target | Partly superseded by [cluster-tail-latency](../cluster-tail-latency.md) |
| [batched-transitions](../batched-transitions.md) | 2027-01-08 | Another node writes starts, joins and barriers in batches. 288 real nodes still missed the target for their start | Partly superseded by [cold-start](../cold-start.md) |
| [cold-start](../cold-start.md) | 2027-01-09 | Timeouts multiplied the work of cold JVMs. With a fix, 288 nodes voted after 14.6 s, but 200,000 records/s overloaded them | Holds |
| [cluster-size](../cluster-size.md) | 2027-01-08 | Fewer pings, probes and polls. CPU time per record is within 5% from 9 to 36 nodes, but 144 overloaded their writers | Holds |
| [full-load-0.3](../full-load-0.3.md) | 2027-01-08 | 36 nodes carried 1.2M records/s through a zone loss, with a worst p99 of 145 ms beside a probe of 63. 288 nodes needed 72 s to start | Partly superseded by [cold-start](../cold-start.md) |
| [cluster-tail-latency](../cluster-tail-latency.md) | 2027-01-06 | Runs on separate machines, with each writer's latency set beside its hosts' stolen CPU time and retransmissions | Figures superseded by [the manual](../../docs/reference/performance-cluster.md) |
| [costs-0.3.1](../costs-0.3.1.md) | 2027-01-09 | What the fixes of 0.3.1 cost in speed, availability and formats | Holds |
| [where-the-time-goes](../where-the-time-goes.md) | 2027-01-10 | At 1.2M records/s the machines mostly wait. The product turns a probe's p99 of 61 and 286 ms into 0.9 and 8.7 s, on hosts that withheld a core per node | Holds |
| [cost-per-record](../cost-per-record.md) | 2027-01-10 | Warm processes use about 40 us per record, against BookKeeper's 126 to 151 and a floor of about 20. Half of BookKeeper's best p99 is below a bare prototype's, and is missed | Holds |
| [late-opens-at-full-load](../late-opens-at-full-load.md) | 2027-01-10 | The late opens match the budget for clients' control requests on a saturated node, which release 0.3 has too. Writers do leave slow voters, but move to others that are as slow | Holds |
| [nine-nodes](../nine-nodes.md) | 2027-01-10 | Not decided. The replay now takes 5 s, standbys make all logs ready in 1.7 s, and every variant misses 15 ms on hosts whose probe misses it too | Holds |
| [zone-loss-remainder](../zone-loss-remainder.md) | 2027-01-10 | The target of 15 ms is not met: the median is 16.2. The rest is the takeover's first half second and the commits' wait for the new state. G1 stays | Holds |
| [zone-proxy](../zone-proxy.md) | 2027-01-10 | On event loops the proxy adds 0.4 ms instead of 0.55, has half the p99.9, and uses 1.9 cores instead of 5 to 7 | Holds |
| [constant-cost](../constant-cost.md) | 2027-01-10 | Yes: 1.01 times on the nodes and 1.05 in the library, at 2.16 million records/s. Writers whose hosts withheld half their cores failed appends at both sizes | Holds |
| [steady-tail-beside-bookkeeper](../steady-tail-beside-bookkeeper.md) | 2027-01-10 | A record costs 30% of BookKeeper's CPU time, and the p99 through a zone loss or a slow disk is under a tenth of its. On a quiet host the steady p99 is 0.65 of its, and the p99.9 0.85, so the target of half is missed | Holds |
| [zone-loss-first-second](../zone-loss-first-second.md) | 2027-01-10 | Removing four stalls of every writer halved the first second's p99. The worst 10 s p99 of 10.7 ms meets 15 ms, as the earlier code does on a quiet host, but is twice the p99 before the loss, against a target of 1.5 times. G1 and the sliced responses stay | Holds |
| [figures-0.4](../figures-0.4.md) | 2027-01-10 | Against 0.3.1, the p99 is a quarter lower without faults and half through a zone loss, for a fifth less CPU time. The median and a mass takeover are slower | Holds |
| [full-size-0.4](../full-size-0.4.md) | 2027-01-10 | With owner groups, writers stay on one saturated voter, and a probe's p99 of 50 to 58 ms becomes 15 to 16 s | Holds |
| [bursts-at-full-size](../bursts-at-full-size.md) | 2027-01-11 | Two bursts of appends set the p99 during and after a zone's loss, and the client now limits both. On one machine, the p99 of their seconds falls by about two thirds. A node's steady CPU time is about 30 us per record, so the target of 25 is missed | Holds |
| [full-size-0.4.1](../full-size-0.4.1.md) | 2027-01-11 | Beside a saturated node, the p99 through a zone's loss is 56 ms instead of 791 ms, and the median is 3.3 to 3.8 ms instead of 5.8. The p99 of 15 ms holds only without a fault | Holds |
