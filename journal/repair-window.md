# Repair's bytes in flight follow the round trip

Topic: reads. Date: 2027-01-10. Result: On a link of 150 MB/s, the network stage of the p99 after a zone's return falls from 32 to 12 ms. On one of 600 MB/s nothing changes.

## Problem

A returning node copies what it has missed, which is 2 GB after 20 s at the customer's load. Its disk paced the copying, but nothing paced the network: 8 MiB were always in flight, which is 56 ms of a link of 150 MB/s.
The paths of the [full-size runs](full-size-0.4.md) saturated at about that rate.

## What the catch-up costs

Three nodes and one writer ran on 4 shared cores, with TLS and 25,000 records/s. Zone a was paused for 20 s, and its node then copied 500 MB in 2.5 s. The figures are one source's CPU time in one run.

| Thread | Before the return, ms/s | During the copying, ms/s |
|---|---|---|
| Event loop | 180 to 220 | 205 to 225 |
| Disk tasks and the BULK socket thread | About 0 | 100 to 330 |

The surviving loops therefore need no protection. The cost is in the links.

## Design

The client already has a delay-based [read window](read-window.md) for the same problem, so `ReadWindow` moved to the runtime module and repair uses it too. A node sees no commit latency.
It instead pings the source of a response on the CONTROL connection, at most every 3 ms. That ping passes the queues of the path, but not the BULK connection's own buffers. The least window is one read of 512 KiB.

That window grows by a quarter per 20 ms, so `ReadLoadScenarioTest` needed 139 ms for 40 MB instead of under 100. A slow start therefore doubles it with each ping, until the first queue appears. The real runs below preceded that change.

## Measurements

For the first table, `tc` limited the loopback device of the same cluster to 150 MB/s in total, at 20,000 records/s. Each row is one run on a machine with a load average of 30, whose noise is in the other stages.

| Variant | Network stage at the p99 after the return, ms | Worst 10 s p99, ms |
|---|---|---|
| 8 MiB in flight | 32 | 40 |
| A window per zone, with raw round trips (two runs) | 18 and 13 | 35 and 20 |
| **One window, with smoothed round trips** | 12 | 73, from the disk and the loops, as before the return |

The raw samples let the window reach 5 MB. Copies arrive in bursts, and the least sample of an interval fell between two of them. The window of a rarely used zone also took the other zone's queue for its base latency.

An otherwise idle 32-core VM then ran 100,000 records/s through a limit of 600 MB/s, with a pause of 12 s, three times alternately.

| Variant | Worst 10 s p99 after the return, ms | Seconds with a p99 above 8 ms |
|---|---|---|
| 8 MiB in flight | 10.0, 10.4, 11.1 | 9, 6, 6 |
| The window | 10.4, 11.3, 11.5 | 7, 7, 6 |

That is no gain, and perhaps a loss of 0.5 ms. At that rate the queue was already about 3 ms in each direction, which is the window's target.

In `ZoneReturnScenarioTest`, commits need the returning node's link of 100 MB/s. Their median falls from 41 to 11 ms, and repair still gets 95% of the link.

## Open

- Varying round trips shrink the window too, so repair is slower on noisy hosts. That was not measured on separate machines.
- A shared link still adds up to 12 ms to the p99 until the copying ends. Smaller reads would lower that, and cost more disk requests.

## The order of a returning zone's verdicts

At full size, one node was published as healthy 149 ms before the others of its zone. The controller publishes each node after three ticks of answers, so it adds at most one tick of 100 ms, and one write of the cluster state, to the differences between the nodes' reconnections.
Holding the first node until its neighbors answer was not built. A restarted zone returns over seconds, so no short delay covers it, and the writers must [check a destination's load](crowded-returning-node.md) in any case.
