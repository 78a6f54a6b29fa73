# Joins starved in long iterations of the event loop

2027-01-09

## Problem

`bench/run-scenario dead-node` pauses a zone and then one more node, at 200,000 records/s on six nodes. The remaining node of that zone must join the dead one's partitions.
That [did not finish](slow-path-traces.md) within the fault's 15 s, and hundreds of thousands of appends failed.

*Wrong guess:* writers overload the remaining node. That happens too, but only after the joins.

Timestamps in the join showed about 1,500 tail fetches per loaded partition, each of 550 to 900 ms, of which the source's read took 2 to 35 ms.
The rest was spent in the event loops. An iteration ran one slice of 200 us and resumed one control connection, whatever its own length, and under this load an iteration took up to 20 ms.
The recovery group's weight promises it a third of the loop, and it got as little as 1%. A peer's connection also waited in one queue with the connections of all clients, which were retrying.

## Options

A dedicated 32-core VM ran each pair alternately, with TLS and data on tmpfs. Rows with the same letter are such a pair. Times are in ms.

| Design | `zone-pause`: worst 10 s p99 | `zone-pause`: moved logs writable | `dead-node`: failed appends | `dead-node`: worst second | `dead-node`: moved logs writable |
|---|---|---|---|---|---|
| A. Before (2b2b7548) | 27, 16, 32, 32 | 1,212; 1,139; 1,221; 1,004 | 193,747; 646,027; 542,635 | inf | 1,851; 2,195; 1,778 |
| A. Slices by weight, and half of an iteration for control reads (98d644d5; `dead-node` on 2bc8b90b) | 55, 124, 58, 81 | 487, 557, 537, 494 | 0, 0, 0 | 9,000; 8,500; 5,800 | 692, 623, 557 |
| B. The same | 54, 47, 124 | 500, 500, 573 | 78,875 on a busy host; 0; 0 | inf; 4,260; 6,423 | 696, 532, 565 |
| B. **Slices by weight, and no budget between nodes** (4c13d828) | 17, 34, 15 | 1,245; 1,368; 1,384 | 0, 0, 0 | 3,965; 5,243; 4,391 | 3,047; 2,064; 2,818 |
| C. **The same** (3efdaa5a) | 34, 22, 17 | 1,860; 2,212; 1,524 | 0, 0, 0 | 6,128; 6,029; 4,948 | 3,195; 2,720; 3,228 |
| C. That, and an eighth of an iteration for clients' control reads (fb774b9c) | 52, 25, 39 | 1,020; 631; 1,384 | 0, 0, 0 | 6,455; 6,881; 9,044 | 1,458; 1,335; 1,647 |

Two further runs of `dead-node` collapsed before any fault, with over 750 s of vCPU wait, and are not in the table. In pairs B and C, up to nine operations other than appends failed per run of `dead-node`, and up to two with the kept design.

| Other attempt | Result in `dead-node` |
|---|---|
| No budget between nodes, but one slice per iteration (2af1176f) | 170,374 failed appends, against none with slices by weight. One run each on a shared machine |
| A control budget of at most four slices, with reads of a fixed size | 456,000 to 614,000 failed appends, against 790,000 to 1,100,000 before. The full share had 660,000 on that busy machine |
| Cancelling the timer of a recorded batch of joins (kept) | Stale timers had written about eight cluster states per second. The worst second was 5.4 and 8.4 s, so no clear gain |
| 256 tail fetches in flight (c04c2bed) | 6.0 and 7.5 s, so no gain |

## Decision

Slices run until the scheduling groups have had their share of the iteration. Connections between nodes have no control budget, and clients' connections keep one slice.

**This is a trade-off.** A share for clients makes a lost zone's logs writable about three times as fast, but takes that time from the logs that did not move, whose p99 is the requirement.
The p99 of the replay, which a new owner needs before it takes payments, was 1.6 to 2.5 s in `zone-pause` with every design. In `dead-node`, the p99 of takeovers is 4.4 to 7.5 s instead of 2.0 to 5.5.

**The target of 2 s after a dead node is missed at this load**, and so is a p99 of 10 ms in a zone loss. After the joins, one node carries its whole zone's load and the backlog, and latency is normal again after 9 to 15 s.
