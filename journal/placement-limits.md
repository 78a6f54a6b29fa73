# The measured placement's regressions

Topic: capacity. Date: 2027-01-11. Result: KI-540 and KI-541 are fixed, and the loosened fault tests are strict again. Writers avoid a node that looks idle only because its writers have left. KI-542 is open.

The [measured placement](measured-placement.md) had replaced two no-overload tests by settling tests, raised a recovery bound from 8 to 18 s, and excluded one combination of faults. All figures are from the simulator, unless they say otherwise.

## Changes

| Problem | Cause | Change |
|---|---|---|
| A slow node's writers overloaded its neighbors (KI-540) | A limit was known only once it had been exceeded | `LoopLimit`. Release 0.4.0 refused a writer if the extrapolated utilization with it exceeded 70%, so busy loops admitted nobody. Now a node admits while the extrapolation without that writer is below 95%. A loop that is always 90% busy admits one writer per second |
| Writers stayed on a starved node if all nodes paused (KI-541) | Nodes reported only the length of their pauses | They also report the mean. It makes a node that pauses less often a destination, and a starved one no destination |
| A path of 25 ms was left after 10 s or 82 s | The third and fourth move multiplied the budget by eight | They double it, so 5.1 s is the maximum. A delay then counts only up to 25 ms, which leaves 2.6 and 5.1 s between such moves |
| Writers kept moving to a capped link | The node was the least loaded of its zone, and answered pings quickly | `DepartureHistory`. A writer tells a node that it leaves for a delay. After most of its load has left, a node is the last choice for a minute, unless the writer has two recent moves |
| Half of the writers stayed on a 15 ms path beside an idle node | `LOAD_SHARE` assumed that at most a third of a zone is slow | It counts the nodes that the writer has found slow. An independent tester (a model) found this |
| A writer had seven connections instead of nine | A probed connection was closed as idle just after a roll had chosen it | The roll marks it as needed |

The capped link showed at full size, with 102 writers. In a run with all zones up, its eight writers left within 3 s, and 19 others then moved there for balance, in waves 4 s apart.
In a run during a zone outage, it was chosen by writers that left other delays, and one of them was among the three slowest.

## What failed

| Attempt | Result |
|---|---|
| A budget that grows fourfold with each move | Two starved nodes caused 22 to 23 moves of ten writers, where 20 are allowed. Writers followed each other's backlogs |
| After three moves, count a delay up to 100 ms | On real processes with nearly saturated disks, a cascade had 40 moves of five writers in 25 s. The tester had seen 13 in 6 s before, and a second cascade. The machine was busy, and the next run had no cascade to compare |
| Trust the mean of every node | A node that pauses only under load has a low mean if its writer leaves early. Four writers gathered and rotated, with 18 moves instead of 8. A node that a writer has left is now judged by its peak alone |

## Real processes

The [small run with a capped link](measured-placement.md#real-processes) was repeated three times on a busy machine. The worst second had a p99 of 0.9 to 1.3 s, and the latency was normal two seconds after the cap.
The stall of 5.6 s did not recur, so its cause remains unknown. Its one remaining suspect is removed: a needed voter's budget no longer recovers while the voter is silent.

## Open points

- KI-542, found by an independent tester (a model): a zone's loss can start a cascade of moves between disks that are 88% busy. A rule that refuses a destination as loaded as the source would keep the last writers on a slow path, so it was not built.

- `RandomPathFaultScenarioTest` met its bounds in 15 of 16 seeds before the last change of the budget. In the other, writers made 21 moves instead of 20: a node with slow acknowledgements was tried again while its peers were congested.
- One assertion is not restored: at most nine writers on a node that carries 14. It was the 70% limit itself, which had kept writers on a saturated voter. The test still permits no overload.
- The new reports need feature level 7. Below it, a zone without spare capacity is overloaded for some seconds.
- Only the event loop's limit is known in advance. Those of a link or a disk are still measured by exceeding them.
