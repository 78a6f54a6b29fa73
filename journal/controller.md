Superseded in part by [cluster-size](cluster-size.md): writers send no lag reports, and only three nodes per zone watch the controller.
Superseded in part by [health-signal](health-signal.md) and [standbys](standbys.md): there is one outlier detector, and a partition without a quorum ignores the limits on substitution.

# The controller: fast substitution without churn

## Problem

A slow, stalled, full or dead voter must be replaced within 2 s, also when it is the controller itself. Stalls of
300 ms, restarts, zone outages and general overload must move nothing, because each move costs a join and a copy.

## Election

| Option | Assessment |
|---|---|
| Ephemeral znode (Curator's `LeaderLatch`) | A stalled controller keeps its role for a session timeout, which alone exceeds the 2 s. A controller that reaches ZooKeeper but no node keeps it forever. Not built |
| **A field of the cluster state, claimed by compare-and-set after 600 ms without a heartbeat** (chosen) | Every decision is computed inside a compare-and-set on a state that names the node, so a deposed controller changes nothing |

In simulated time (1 ms links, joins that take no time) a stalled node is replaced after 0.74 s, a stalled controller
after 0.76 s, and a stalled controller of 300 nodes after 0.73 s.

## What each mechanism gains

Each row removes one mechanism. The production controller ran in the simulated cluster of `ControllerTest`, with
3 x 3 nodes and 1,024 partitions.

| Mechanism | Scenario | With | Without |
|---|---|---|---|
| A silent node is also probed through a witness in each other zone | The link between the controller's zone and one other zone is cut for 60 s | 0 takeovers | 109 |
| Silence counts only while a majority of zones is heard | The controller is cut off from all nodes for 60 s, but reaches ZooKeeper | 1 takeover | 109 |
| A node that is expected back gets the restart timeout | Rolling restart, 6 s per node | 0 moves | 5,634 |
| The same | A zone returns one node every 4 s | 0 moves | 682 |
| A node that has just been slow is no substitute, and counts toward the zone's limit | A zone's disks turn slow 100 ms apart | 0 moves | 342 |
| The recovery delay doubles with each failure | A node stalls for 2 s every 30 s, 20 times | 1,705 moves | 13,640 |

Timeouts count the node's own 100 ms ticks, so a controller that wakes from a pause has seen no silence.

## Crash or restart

Within 2 s a crash cannot be told from the start of a restart. The first idea was to wait longer when connections
close, but a killed process closes them too. A clean shutdown now vacates the node's voters, and only that gets the
restart timeout. A crashed node is replaced even if it returns in 3 s. Its partitions come back after the recovery
delay, and because substitutes leave history where it is for a while, little is copied.

## Choosing substitutes

Writers with affinity load a few partitions, so equal partition counts do not mean equal load. A substitute's cost is
its partition count plus its write rate, each relative to the zone's mean. Nodes report no rate per partition, so each
moved partition is charged its source's mean. Balancing would undo that choice, so while a node is out it moves
partitions only to nodes below an even share. The gain of the load term has not been measured on a real cluster.

## A busy node is not a faulty one

On 36 machines near their packet limit, nodes were marked slow 237 times in five minutes
([cluster-scale.md](cluster-scale.md)). Reading the detectors gave four causes:

1. One writer's reports for 0.7 s were enough, and brief reports from different writers chained into a lasting one.
2. The limits applied to moves, but not to publishing `SLOW`. Every writer with affinity leaves a node that is published
   as slow, so a marking moved the load even when the controller moved nothing.
3. Lag markings raised the severity that a real slow disk needed, to 160 ms.
4. A lagging node was suspect, which forbade removing a slow voter beside it.

`LaggingNodeTest` models that cluster with the production controller: 36 nodes, each with 10% spare capacity that drops by
a fifth for 1 to 10 s about once a minute. A node lags while it has more partitions than capacity. The model leaves out the
writers' own moves, so it understates the harm of a marking.

| Five minutes, three seeds | Before | After |
|---|---|---|
| Markings as `SLOW` | 166-187 | 0 |
| Partitions moved, of 720 voters | 80-152 | 0 |
| Node-seconds of lag | 988-1,155 | 980-1,029 |
| A 50 ms disk in that cluster is replaced within 2 s (one seed) | No | Yes |

So the moves had gained nothing. The rules were changed together; each has a test that failed before:

| Rule | Case that only this rule covers |
|---|---|
| Two independent observers. Writers on one host count once | One host's bad network path |
| No other node has lagged for two minutes. This also bounds lag replacements to one node per two minutes | General overload |
| The node does not write 1.2 times as much as every other | One node that carries more than any has shown it can |
| A lagging substitute costs a quarter more load | A real failure in a busy zone |

Not built: a capacity estimate per node. The limit on those machines was packets, which neither CPU time nor write rate
shows. Excluding lagging substitutes outright would put a failed node's whole load on the few that remain.

The price: a node with a slow network and a fast disk is replaced after 6.3 s instead of 0.7 s, and never while another
node lags. The quorum hides it meanwhile.

**Two slow voters in one partition** used to block each other's replacement. Commits already wait for the faster of the
two, so removing the slower one costs nothing. A slow voter may now go if the other is at most twice as slow. With two 50 ms
disks in different zones, both are replaced within 2 s of simulated time.

## Bugs

| Symptom | Cause | Found by | Fix |
|---|---|---|---|
| On nine CPU-saturated 4-core VMs, one node after another was declared slow (fsync 13-17 ms, median 2.3 ms), and partitions moved for the whole run. On one machine, a node that had just restarted lost 342 partitions at 10.4 ms | The limit was max(10 ms, 4 x median) for 0.7 s, on a latency that included the event loop's delay. Each substitution added load. The zone limit counted only nodes that were slow at the same time | Load runs | Latency is taken on the disk thread. The limit is 8 x median, and slowness under twice the limit must last 5.6 s. Each other node that was slow in the last 2 minutes doubles the severity that a move requires |
| A disk that was still slow was published as healthy 10 s after its replacement, and received partitions again | Without load it made no fsync, and its samples expired | `bench/run-healing slow-disk` | A node that is published as slow writes an empty batch whenever it is idle |
| A node's removal was refused just after its drain had completed | Removal surveys the voters again, and a CPU-starved one probably missed that survey | `ReplacementIT` on 2 loaded cores | `ClusterAdmin` retries such refusals until its timeout |
| A rolling restart moved partitions | The restart timeout applied per vacancy. The node rejoined before the controller had reconnected, and was evicted as a silent voter | `movesNothingInRollingRestart` | The timeout applies to the node until it answers |
| After a change of controller, a stalled node was replaced only after 10 s | A node that the process had never heard counted as still starting, and followers hear few nodes | `replacesControllerThatCannotReachMetadataStore` | That rule applies only in a process's first 10 s, and not to nodes that a working controller has left published as running |
| 300 idle nodes sent 224,544 messages/s | The first fix of the previous bug probed every node at startup. That left a connection between every pair, each with a keep-alive ping per second | Counting messages in simulation | No probe at startup: 52,240 messages/s |

## Not solved

- A probe is one small write, so a disk that is slow only under load looks recovered. Partitions therefore return
  gradually (1, 2, 4 and so on), and the recovery delay doubles.
- Balancing evens out partition counts, not stored bytes.

## Faults in the node that an affinity writer loads

With one writer, all 40,000 segments are in one partition. Two changes were made together, so their separate gains are
unknown: a join proves commits instead of fetching every tail, and a writer with many logs waits longer before it rolls
them, and rolls more slowly.

| Scenario | Before, load average 85-125 | After, load average about 60 |
|---|---|---|
| `slow-disk` | Healed in 2.36 s; worst p99 1,794 ms | 1.19 s; 16 ms |
| `zone-return` | Voted after 23 s; 22,370 failed appends at 20,000/s | 0.97 s; none at 40,000/s |
| `replace-nodes` | 126,618 failed appends at 20,000/s | None at 40,000/s; the run was cut off in its final check |

The load average does not say whether a VM is quiet. At a load of 21, a run without any fault had a median latency of
31 ms, minutes after one with a slow disk had 1.7 ms. The hypervisor was withholding 15% to 30% of the CPU time when it
was checked two minutes later. `bench/run-healing` now reports that share.

A returning zone still missed the latency target then; [zone-return.md](zone-return.md) has the causes.
