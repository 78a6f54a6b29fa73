# The wait after a further node's loss during a zone outage

Topic: membership. Date: 2027-01-10. Result: The target of 1.5 s is still missed. The simulated longest wait falls from 2.3-2.8 s to 1.9-2.1 s, and the rest is detection and the substitute's CPU time.

## Method

`customer-second-loss` [measured](zone-loss-remainder.md) 2.1 to 3.4 s under load, and 1.25 s at a low load. The simulator had its shape: two nodes per zone, 1,024 partitions, 3,600 logs in six clients, zone a paused, and 7 s later
the busiest node of zone b. It had only 12,000 records/s and no takeovers. Instead, the nodes' `CpuCost` was multiplied: a factor of 4 gave 0.9 to 1.05 s, and 16 gave 2.3 to 2.8 s. **The factor was chosen to match, so the times are no prediction.**
The real scenario was not run again.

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

## Next

- Read a join's tails in batches. Their reads are about 40% of the messages that the substitute handles for its joins.
- Let a new controller probe all nodes when it is elected, not at its next tick.
