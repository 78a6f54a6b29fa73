# Three writer threads on two nodes per zone

Topic: capacity. Date: 2027-01-10. Result: The third attempt removes the refusals in the simulator, up to 81% occupancy. KI-335 stays listed until real processes confirm that.

## Problem

At 76 to 79% of live bytes, [three writer threads filled a zone's nodes in turn](hour-of-stress.md). `UnevenWritersScenarioTest` supplies the missing control.
At 81%, with 15 s of retention, three threads were refused 192 appends in 90 s, and their 24 logs moved 128 times. Six threads with the same total load were refused none, and moved nothing.
With 30 s of retention, three threads moved but were not refused in six runs at 77 to 79%, so the test fills the nodes faster than the stress run did.

Two causes combine:

1. Each thread uses one node per zone, so the nodes can only take turns at carrying two threads. A writer polls once per 3% of occupancy, and moves for one zone only at a difference of about 10%. A small node is full at 85%.
2. Once a node is full, the controller moves away every partition that fits on the other node. Those are the nearly empty ones, which free no space: 1,017 of 1,024 in a run on real processes.
   The writers then have hardly a partition in which to return, so the other node fills, and the cycle repeats.

## First attempt: dividing a thread's logs

An I/O thread divided its logs among up to 8 partitions while its nodes were filling. That removed most refusals in the simulator. Its final form never ran on real processes, and its cost on the append path was not measured.
**Its code was not kept.** Of the two attempts, only this one can also end the moves.

## Second attempt: moving sooner

Commit 0ea82cec has it, and the next commit reverts it. It changes nothing below 70% occupancy.

- A writer of a node at 80% or more polls every one to two seconds, and moves to emptier nodes at a difference of 3%.
- In a zone at 70% or more, a full node keeps the partitions that have less than a tenth of its mean size.

The two changes were not measured separately. The simulated rows have eight seeds each, and count the moves of 24 logs in 90 s.

| Simulator | Seeds with refusals | Refused appends | Moves |
|---|---|---|---|
| 79%, before | 3 | 1,045 | 1,368 |
| 79%, afterwards | 0 | 0 | 1,128 |
| 81%, before | 8 | 2,007 | 2,144 |
| 81%, afterwards | 8 | 663 | 1,440 |

On real processes, six nodes of 512 MiB received records of 8 KiB from three processes with 400 logs each, for 150 s, with 30 s of retention. The machine was overloaded, with a load average of 70 to 140 on 32 cores.

| Real processes | Refused before | Refused afterwards |
|---|---|---|
| 77%, no fault; consecutive runs, of which the second had a quieter machine | 23 | 0 |
| 78%, one node paused for 10 s; simultaneous runs | 5,153 | 0 |
| The same, with the final form | 2,099 | 832 |

The first two rows had an earlier form, which also lowered the threshold for a move that gains no space. A lightly loaded writer could then have followed the others' varying loads, so the final form requires a gain in space.
One run each cannot show whether that change or the machine explains the last row. Its run had one zone's three writers on one node from the start, and nodes were full before the pause.

## Decision

The attempt had to remove the refusals on real processes, and its final form did not. It therefore ran neither the seed set nor fresh seeds.
Both changes remain candidates. Measure them one by one on an idle machine, and find out why writers leave a node unused while its neighbor passes 70%; their avoidance of delayed nodes is the unproven suspect.

## Third attempt: sampling sooner

This one is kept. At 75%, a single thread was refused in three of four seeds, and 2 to 9 threads in none, although their nodes reached 84%.
A single thread fills a node by 10% per second there, and sampled it once per second.

- From 65%, a writer samples its nodes five times per second. From 78%, each further percent starts a poll.
- From 78%, a difference of more than 4% is worth a move. The usual minimum gain grows with the number of writers.
- The second attempt's rule for nearly empty partitions returns. Without it, the controller moved 61, 56 and 30 of 64 partitions back and forth after a node's return, in one seed of `HighOccupancyScenarioTest`.

| Simulator, 60 s | Seeds with refusals | Highest occupancy | Moves of a thread |
|---|---|---|---|
| 75%, one thread, before | 3 of 4 | 87% | 9-18 |
| The same, afterwards | 0 of 5 | 81% | 15-31 |
| 75%, three or seven threads, before | 0 of 8 | 84% | 6-16 |
| The same, afterwards | 0 of 10 | 80% | 5-16 |
| 81%, one, three or seven threads, afterwards, 90 s | 0 of 18 | Not recorded | Not recorded |

The rows afterwards lack the rule for partitions. An odd number of threads still moves, so `UnevenWritersScenarioTest` now limits its moves instead of forbidding them.
This form has not run on real processes, where the second attempt failed, so KI-335 stays listed.
