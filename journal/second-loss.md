# The wait after a further node's loss during a zone outage

Topic: membership. Date: 2027-01-10. Result: The target of 1.5 s is met. The longest wait is 1.11 to 1.24 s, from 1.47 to 1.94 s, and 0.7 s of it is the stall timeout.

## Method

`customer-second-loss` [measured](zone-loss-remainder.md) 2.1 to 3.4 s under load, and 1.25 s at a low load. The simulator had its shape: two nodes per zone, 1,024 partitions, 3,600 logs in six clients, zone a paused, and 7 s later
the busiest node of zone b. It had only 12,000 records/s and no takeovers. Instead, the nodes' `CpuCost` was multiplied: a factor of 4 gave 0.9 to 1.05 s, and 16 gave 2.3 to 2.8 s. **The factor was chosen to match, so the times are no prediction.**
The last two sections have the real scenario.

## Breakdown at a factor of 16

| Phase | Time, s | Avoidable |
|---|---|---|
| The node is published as down | 0.58-0.68 | No. It is the stall timeout |
| The substitute is named | 0.1 | Only if the node was the controller. Presumably its successor has no reports in its first tick. Not changed |
| 512 joins, beside 512 barriers, on the substitute's saturated loop | 0.9-1.0 | The barriers are |
| The joins of the writers' partitions, which finish last | 0.5-1.1 more | Their order is. Each reads one tail per log with records in flight, about 1,700 in all |
| The writers adopt the state and send again | 0.05-0.1 | Not examined |

1. **The writers withdrew their priority.** [Declared partitions join first](join-order.md), but a writer prefers another partition after 0.5 s and then declared that one. Its logs cannot leave before they have committed their records in flight.
2. **The scan came too late.** The partition scanner's slices queue behind the running joins, so even a declared partition was reached in index order.
3. **Barriers competed.** The dead node was the standby of the other 512 partitions. Their barriers run on both voters, and each reads from the other.

## Changes

Values are the longest wait in ms, for three seeds. The last join ends about 0.1 s earlier, except where it is given.

| Version | Longest wait | Last join |
|---|---|---|
| Before | 2,284; 2,805; 2,764 | |
| Only the first: declarations name a partition whose appends have stalled | 2,237; 2,791; 2,809 | |
| Also the second: the joiner scans declared partitions before it starts joins | 2,118; 2,405; 2,314 | |
| Also the third: barriers wait up to 3 s while any partition has too few voters | 1,988; 1,959; 1,850 | |
| **The same three in the final build** | **2,051; 2,127; 1,917** | |
| All three and the check below, without the first | 2,269; 1,763; 2,022 | |
| The same, without the second | 2,269; 2,255; 2,357 | |
| The same, without the third | 2,513; 2,488; 2,269 | |

The barriers matter most. The order gains only about 0.2 s, which is within the seeds' spread, because all running joins share the loop equally. The deferral changes no rule: a barrier may start at any time.
Its cost is that a standby is replaced up to 3 s later, and a third failure in that time may wait for an operator.

**A mistake.** The first version scanned every declared partition before each start of joins. A join that failed at once was then started again without the retry delay. Seed 2210000536 reported a busy loop; that cause is from reading the code.
Only partitions that await the scanner are now scanned early. The seed passes, and the final times above are unchanged.

## A design that lost

The commit "Limit other joins while a stalled partition is joined" limits a node to eight attempts while a declared partition's join runs. That exposed two further costs.

| Version | Longest wait | Last join |
|---|---|---|
| The limit, without the deferral of barriers | 3,065; 3,088; 3,227 | About 4,100 |
| Also a check: no roll starts if its metadata log needs the stalled partition's silent voter | 1,863; 1,641; 1,753 | Not recorded |
| Also the deferral | 1,662; 1,602; 1,524 | 3,390; 3,370; 3,420 |
| Also: a writer cancels its move once the substitute has joined | 1,678; 1,622; 1,533 | 2,440; 2,370; 2,370 |
| The check and the cancellation without the limit | 1,908; 1,852; 1,806 | 1,830; 1,780; 1,730 |

Open logs resume 0.3 s sooner, but their backlog then slows the remaining joins. Takeovers are constant, and one whose metadata log is in the last partition waits 0.6 s longer. So the longest wait of all is worse, and the commit was reverted.
Without the limit, the check gains nothing and the cancellation 0.1 s, which does not pay for their code.

## The timeline on real processes

A temporary patch logged the steps in `customer-second-loss`, on a machine with twice as many runnable threads as cores. Three of the six writers had used the dead node. The times are therefore too long, but the counts and CPU times show the work.

| Time, s | Step | Work on the substitute's loop |
|---|---|---|
| 0.72 | The node is down, and its substitute is named | |
| 0.74-1.21 | 512 joins. Those of the three stalled partitions end last | 1,778 tails with 28 MB. The loop is saturated |
| 1.22-1.31 | The joins are recorded, and the writers adopt that state | |
| 1.31-1.75 | The writers send their frames again | 270 ms for the same 28 MB, now as duplicates, each of which is read and compared (R4) |
| Until 1.84 | Each log rolls to the partition that its writer chose at 0.6 s, and sends its backlog there | The rolls and the backlog queue behind the duplicates |

So the longest wait is not that of the first commit. It belongs to a hot log's records beyond its window of 64, and lasts until the substitute has worked off everything that the stall has accumulated. Two changes remove work from that interval.

1. **A stream sends nothing new once only a minority has acknowledged its oldest frame for 150 ms.** It had flushed once per tick, and each such record crossed the substitute's loop twice on slow paths. The tails shrink from 9.4 to 2.1 MB per writer, but their number only from 590 to 490,
   and the duplicates' time falls to about 110 ms. A stream that nobody answers still flushes once per tick.
2. **A log with records in flight starts no roll during such a stall, and no log does for 1 s after a substitute has ended it.** Its drain could not finish anyway, and hot logs moved first.

| Not kept | Result |
|---|---|
| 512 instead of 64 concurrent tail reads, with barriers deferred for the whole 3 s | The joins took 0.46 s as before, and 0.29 instead of 0.40 s with the first change; one noisy run each. They are bound by CPU time, not by round trips |
| A new controller probes all nodes when it is elected | Simulated, it names the substitute after 517-621 instead of 614-720 ms. But the loss of any other node takes 611-699 ms, so the controller's is not the worst case, as I had assumed. It would only replace a paused controller sooner |
| A shorter stall timeout while a zone is down | Not tried. It would replace healthy nodes during pauses of 300 ms, when the survivors are busiest |

## Result

`bench/run-scenario customer-second-loss` alternated between b6823908 and c3dd1b8a with the temporary patch, on an otherwise idle 32-core VM. The first run of each waited 28 and 39 s for its host, and the others under 2 s. No append failed, and no check found a violation.

| From the second loss on, ms | Before | After |
|---|---|---|
| Longest wait of an append | 1,942; 1,745; 1,466 | **1,114; 1,212; 1,237** |
| Worst 10 s p99 | 1,507; 1,434; 1,147 | 893; 1,012; 1,020 |
| Longest takeover of the run | 987; 1,376; 1,245 | 1,073; 1,262; 1,130 |

| Step, s after the loss | Run 1 | Run 2, in which the controller changed | Run 3 |
|---|---|---|---|
| The substitute is named | 0.67 | 0.73 | 0.74 |
| The last stalled partition is copied | 0.89 | 0.95 | 0.96 |
| The writers have its new voter | 0.95 | 1.00 | 1.04 |
| The last stream commits again | 1.02 | 1.06 | 1.11 |

The floor is about 0.7 s: the stall timeout and a few round trips. The joins take 0.22 s above it, of which 1,500 to 2,000 tail reads could be batched.
**This series does not separate the changes.** It has all five, and the other work of those two hours, including commits that no longer wait for a new cluster state. The first three have only simulated gains of their own, and the fourth only its counts and CPU time.
The deferral of rolls was never measured alone, and some logs still moved during the stall.
