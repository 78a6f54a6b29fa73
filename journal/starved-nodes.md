# Writers moved onto starved nodes

Topic: capacity. Date: 2027-01-10. Result: Nodes report their queue delay to writers again. With a zone down, the simulated p99 falls from 146-256 ms to 7 ms. A writer that is starved itself no longer blames a node.

## Problem

[At full size](where-the-time-goes.md), hosts withheld CPU time from some nodes, and the product turned a probe's p99 of 61 ms into 922 ms. Writers left starved voters after a median of 3 s, but 103 moved onto them while 106 left.

The simulator shows the same. It has six nodes per zone, 6 ms between zones, and 18 writers of one log each, at 3,000 records/s with 64 in flight. Two nodes per zone pause for 20 to 80 ms, after runs of 60 ms on average.
With a zone down, the writers made 17 to 19 moves in 20 s, and arrived at a starved node 13 to 18 times.

1. **A writer knew nothing about a node that it did not use,** except one round trip of a poll, which misses half of the pauses. It checked even that only in the zone of its slow node.
2. **Starved nodes ranked best,** because their writers had left. So a move away from one in zone a chose another in zone b.
3. **A starved voter counted as a spare one.** With two of three starved, commits wait only when their pauses overlap, which never amounts to the 5 s that such a move needed.
4. **Two such moves used up the allowance** of [urgent moves](transient-delays.md), and the writer then stayed.

## Decision

[An earlier design](writer-affinity.md#nodes-that-lack-cpu-time) had such a report, and [lost it](health-signal.md) to the controller's verdict. That verdict needs slowness in most intervals for 6 s, and a higher severity
with each further slow node. It named no node in the 12 runs of the old code.

`NodeLoad` now has two values from the samples that `HealthSignal` already takes. Each 100 ms interval counts with its greatest timer lateness. Values below 10 ms count as 0, so a quiet cluster behaves as before.

| Value | Definition | Use |
|---|---|---|
| Queue delay | Reached by 7 of the last 28 intervals | It is a delay of a node in use, and that voter is not spare |
| Its peak | Reached by 3 of 28, at any time in the last 15 to 30 s | It judges destinations |

The table has the p99 in ms of seconds 10 to 20 after the starvation begins, for three seeds. The floor is 7.

| Change | A zone is down | Arrivals at starved nodes | No zone is down |
|---|---|---|---|
| None | 256, 146, 229 | 18, 13, 15 | 36, 25, 43 |
| A alone: the slow node's replacement needs a peak below half of its delay | 98, 77; the third run was killed | 14, 11 | Not run |
| B alone: in no zone choose a node above twice the lower tercile of the peaks | 46, 50, 63 | 8, 7, 8 | Not run |
| A and B | 46, 50, 63 | 8, 7, 8 | 33, 25, 42 |
| C alone: leave a node for its reported delay, with D | 57, 60, 251 | 21, 21, 27 | 10, 20, 35 |
| A, B and C | 7, 66, 53 | 8, 7, 8 | 7, 7, 7 |
| Also D: four urgent moves instead of two, if the node reports the delay | 7, 7, 7 | 8, 8, 8 | Not run |
| **Also E: the peak needs 3 intervals, not 7** | **7, 7, 7** | **0, 3, 1** | **7, 7, 7** |

A adds nothing to B here. It is kept because C would otherwise move writers between equally starved nodes, which B does not exclude.

| Scenario | p99 in the first 2 s: before; after | In the next 3 s |
|---|---|---|
| Starvation begins during a zone outage | 113, 199, 308; 86, 124, 83 | 120, 107, 783; 7, 7, 7 |
| A zone is lost 10 s after the starvation began | 190, 136, 108; 51, 62, 45 | 220, 93, 105; 8, 7, 7 |

## Settling, and a wrong guess

I expected the peak's memory alone to prevent needless moves. Six writers of eight logs ran for ten minutes on nine nodes, all of which paused for 12 to 48 ms at random times.

| Mean time between pauses | Moves of the 48 logs: old code | Without E | With E |
|---|---|---|---|
| No pauses | Not run | 0 | 0 |
| 170 ms | 0 | 112 | 0 |
| 400 ms | 0 | 232 | 0 |
| 800 ms | 0 | 80 | 0 |

Near the limit of seven intervals, equal nodes report 0 or 20 ms by chance. E is the hysteresis against that.

**Cost.** When all nodes begin to pause at once, the peaks need seconds to form. With six hot logs and pauses of 20 to 80 ms every 400 ms, five logs moved in the first 7 s, and none in the next 83 s. The old code moved none, and the code without E made 13 moves.

## Review

A second developer (a model) found the tests too weak for their claim that the moves end: two allowed a further move of every other log within 5 s, and one only counted the moves of 30 s.
In longer runs, no log moved in the 40 s after the writers had settled, in any of six seeds. The tests now require that. The bound for the onset stays at fewer moves than logs, because the cost above is real.

## A starved writer

On separate machines, a writer whose host withheld half of its cores spread over 13 healthy nodes instead of 3. A node's quorum wait is the time between two acknowledgements, which includes any pause of the writer between them.
The only guard was that the wait must exceed the time to the first acknowledgement, and pauses make that a matter of chance.

`DelayEstimator` now measures the lateness of its own ticks. A node's delay, measured or reported, counts only if it exceeds the lateness that 3 of the last 40 ticks have reached.
The simulated writer has 100 logs and 3,000 records/s, a zone is down, and it pauses after runs of 60 ms on average.

| Pauses | Moves in 20 s, per seed: before | After |
|---|---|---|
| 5 to 300 ms | 2, 2, 2, 1, 2, 2, 2, 2 | 0 in all eight |
| 5 to 60 ms | 2, 1, 2, 1, 2, 2 | 1, 0, 1, 0, 0, 0 |

Short pauses can fall between two ticks, so some of those moves remain. The cost is that a writer whose own loop is late by 40 ms ignores a node that is late by 30.

**Not reproduced:** the real writer moved while all zones were up. The simulated one never did, with pauses of up to 1 s and up to 1,000 times the CPU cost. Its events run in order of arrival, whereas a real loop drains one socket before the next,
which presumably makes the same error larger. So it is not shown that this ends the real case.

## Open

- The simulated nodes have unlimited capacity. `LoadLimits` is unchanged, so at the real run's 64 to 70% of a loop it lets about one writer per healthy node move, and the rest stay. Its mean load includes the starved nodes.
- A node that is starved only under load looks healthy 30 s after its writers have left. The allowance of moves bounds the cost.
- A writer with one starved voter and a spare stays, so a later zone loss costs it about a second at 45 to 62 ms.
- After four recent moves, only a lasting *measured* delay moves a writer, until it regains a move after ten minutes.
- Whether real steal time reaches 10 ms in a quarter of the intervals was not measured. A starved writer gains nothing.
