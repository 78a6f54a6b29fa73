# Why the last opens of the full-size run took 2.7 s, and whether writers stay on slow voters

Topic: measurements. Date: 2027-01-10. Result: The late opens match the budget for clients' control requests on a saturated node, which release 0.3 has too. Writers do leave slow voters, but move to others that are as slow.

Both questions come from [the run on 36 nodes](where-the-time-goes.md). This entry reads that run's logs and samples again. Nothing was rerun, so the first answer is an inference.

## The late opens

The takeovers fall into two groups: 85% took less than 1.7 s, mostly under 0.7, and 15% took 1.8 to 2.9 s. An open uses two partitions, so one node of a zone's twelve is involved in 16% of them.

| Suspect | Evidence |
|---|---|
| The loss was published late, or ZooKeeper elected a leader | No. All twelve nodes were `DOWN` after 0.7 s, and the leader was in a surviving zone |
| A further node was replaced | No surviving node changed its condition for the worse in the first five seconds |
| Copies of unequal tails | Too few: 808 in the whole run, against about 2,000 late opens. Three quarters of them were on two nodes that lost four cores |
| A node's disk stalled | No disk was busy for more than 76% of the first two seconds |
| **The control budget on a node without a free core** | Not excluded, and the sizes match |

Three nodes lost about four of their eight cores in the first second, and the loops of most nodes ran for 65 to 98% of the time. A node reads clients' control connections for 200 us per iteration. A connection that exceeds that waits, and
**one** waiting connection resumes per iteration. With 68 writers, a round trip then takes up to 68 iterations, and an open needs four round trips, so iterations of 9 ms give 2.4 s. The controller's probes are exempt, so it sees a healthy node.
The run had no loop trace to show the iterations' length. `puffin_loop_stall_seconds_total` would now.

That code is the same in release 0.3, so this is probably no regression. The [comparison of budgets](iteration-shares.md) saw the same on one machine: 2 to 3 s on an overloaded node, and 0.6 s with half of each iteration for control requests, at two to three times the
p99 of the logs that did not move. Its cost grows with the number of writers, which one machine does not show. Since that run, more connections resume after an iteration of over 15 ms. That bounds the wait on an overloaded loop, but not at 9 ms.

## Slow voters

Six of the 24 surviving nodes lost more than two cores during the zone's loss. Each writer's bytes per node and second show where its logs were.

| The 68 surviving writers | |
|---|---|
| Changes of a writer's node in zone b or c in the minute before the loss | Median 5; at least two for 65 writers |
| In the 20 s of the loss | Median 4 |
| Writers that used one of the six nodes at the loss | 27 |
| Seconds until they had left it | Median 3; eight needed 5 or more, and the last 16 |
| Replacements of a starved node by a normal one | 106 |
| Of a normal node by a starved one | 103 |

So the wait of 5 s for [a mild delay](transient-delays.md) is not what kept the load on those nodes. As many writers arrived as left. A writer judges a destination by its declared load and by its own samples, and a node that others have just left has the lowest load.
A shorter wait would only add moves. What is missing is the node's own latency in its answer to a poll, which it already measures for the controller. That is not built.
