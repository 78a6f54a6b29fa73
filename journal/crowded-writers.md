Superseded in part by [measured-placement](measured-placement.md): writers no longer estimate a node's capacity.

# Writers crowd onto one node per zone under a disk overload

Topic: capacity. Date: 2027-01-10. Result: KI-380 and KI-381 are reproduced in the simulator and stay open. Writers avoid a node for up to 60 s after leaving it, and the controller's verdict can precede the saturation probe.

## Problem

In [a stress run](second-hour-of-stress.md) with two nodes per zone and all disks limited to 15 MB/s, six writer threads used the same three nodes for 35 s. One healthy node was marked as slow, and lost all its partitions.
Issue 44 asks for a goodput above 90%, and for no replacement of a healthy node.

The nodes' metrics, sampled every 5 s, show two steps. Just before the overload, nearly all load was on one node of each zone. Those nodes then wrote up to three times as much as they were sent, and the load moved to the other three.
Every thread had thus recently left the nodes that stayed idle. The clients' decisions were not logged, so the causes below were traced only in the simulator.

## Reproducing it

`CrowdedWritersScenarioTest` delays each node's append responses in turn, until its writers have left. It then ends all delays, and offers three times the disks' bandwidth for 8 s.
Goodput is the committed payload as a share of one zone's disk bandwidth. Each row has five seeds.

| Before the overload | Disks | Goodput | Nodes marked as slow |
|---|---|---|---|
| No delay | 15 MB/s | 93 to 96% | 0 |
| The delays | 15 MB/s | 44 to 62% | 0 |
| The delays, with the rule `wasLeft` disabled | 15 MB/s | 80 to 82% | 0 |
| No delay | 4 MB/s | 81 to 94% | 0 |
| The delays | 4 MB/s | 47 to 65% | 2 or 3 |

The crowding often ends within seconds, because one voter happens to lag and a thread leaves it. In one of three longer runs, it lasted for all 16 s, at 45 to 47%.

*Set-ups that failed.* An overload alone did not keep the writers crowded for more than a few seconds. Nor did delaying only one node per zone: the threads that had never used it moved there.
Delaying the first node of all zones before the second ones missed the goal in only one seed of five.

## The cause of KI-380

1. A thread leaves a voter that lags by 250 ms. `LoadLimits` should keep all threads from following it, but a node estimates its capacity from CPU time alone, and declared over 130 MB/s for a disk of 15 MB/s.
2. `DelayEstimator` keeps the last delay of that node for 60 s, because nothing measures it any more.
3. `AffinityPlacement.removeDelayedNodes` excludes a node with such a delay (`wasLeft`), also from moves for balance, although the poll shows that it has no load.
4. Only a delay of the node in use overrides that, and a delay is measured against the other voters. Three voters with the same writers and the same disks are equally slow, so none has one.

## The cause of KI-381

In the traced seed, the three busy nodes reported fsync times of 135 to 190 ms beside a median of 0.6 ms, which was an idle node's. `OutlierDetector` treats such a severe latency as a fault at once, unless the node reports saturation.
The first verdict came 0.4 s after the overload began, and the first saturation report after 1.1 s, because the [probe](busy-disks.md) needs a series of slow commits and then drains the journal.
When all nodes are busy, the median rises with them, and hides the same interval.

A run at 4 MB/s without truncations showed a second path. A node whose commits took 0.4 to 1 s had no current saturation result, and was marked in the tick in which the median fell from 94 to 7 ms. That path has no test.
The stress run's samples are too far apart to show which path it took. The test counts marks, and the loss of all partitions was seen only on real processes.

## Sketch of a fix

None of this was built.

| Change | Assessment |
|---|---|
| Delete `wasLeft` | Tried in the table above. It recovers most of the goodput, but the threads rolled their logs 1.6 to 1.8 times as often during the delays, in three seeds |
| Report disk saturation in `NodeLoad`, and let a thread on a saturated node ignore its old delays of unsaturated ones | Removes steps 3 and 4, and keeps the rule for a node with a slow path |
| Bound a node's declared capacity by the rate at which its disk was last saturated | Removes step 1, so the threads do not gather in the first place |
| Report that a probe is pending, and defer the verdict for a bounded time while the node completes large commits | Addresses both paths of KI-381. A faulty disk under load would be replaced about a second later, so the detection times must be measured again |

## Open

Without truncations, goodput on evenly loaded disks of 15 MB/s fell to 10 to 40% for about 6 s at a time, also with hash placement and with moves disabled. The disks stayed busy with writes that were neither appends nor repair.
The suspected cause is the [rewrite into sorted runs](sorted-runs.md), which writes each retained byte a second time. It was not traced, and the test truncates its logs every 2 s to exclude it.
