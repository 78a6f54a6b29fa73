Superseded in part by [cluster-size](cluster-size.md): only a node that is marked as slow fails the check, and mainly the controller polls ZooKeeper.

# What a passing health check must mean

## Problem

Operators run `puffin cluster health` before they take the next zone down. In 5cb4566 it compared counters that the nodes kept in
memory, and passed in states in which that step loses data or stops the cluster.

| State in which it passed | How we knew | Now |
|---|---|---|
| A node's files were deleted, or its disk was dead while it was idle | Reproduced on real processes: 1,864 of 9,000 records survived three such steps | `CheckNode` makes each node verify its files and complete one durable write before it reports |
| ZooKeeper was down, or no controller was active | Reproduced | A cause. Without either, no barrier is recorded after the zone goes down |
| One ZooKeeper server was down | Reasoned: the next zone takes the second of three | A cause |
| A writer could not reach one zone, and its log never became quiet | Found by reading; a scenario then failed in 5 of 5 seeds | Repaired, and `NOT_SYNCHRONIZED` meanwhile |
| Two zones ran on one machine | Read | A warning, by the kernel's boot id |

## Decisions

**Verify on request, not only periodically.** The store's own check runs every second, so a script that deletes a file and checks health
at once would pass. The verification is a separate message, because the controller asks for node reports ten times a second.

**Busy logs.** Peers compared only quiet replicas, on the assumption that "each append carries its commit position". That holds only for a
voter that receives the appends. Sending a busy replica's *current* state would have been wrong the other way: the third voter is normally a
few records behind, would skip, and health would flap under load (reasoned, not tried). The first fix sent a sample of states that were one scan old.

**A shared machine is a warning.** As a cause it would fail every local cluster, and tests in network namespaces, which cannot be told from
production by their addresses. The `zone` key, which a node checks at start, is the refusal.

**`cluster rebalance` waits for every active node.** A node that was just added is `DOWN` until the controller has probed it, so the even
share was computed without it and the command printed "balanced". Waiting only for reachable nodes would leave the same race while the node
starts. The price is that the command waits for a dead node until it is drained; it names the node.
