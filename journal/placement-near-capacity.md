# Zone outages and repair on nodes that are 75% full

Topic: capacity. Date: 2027-01-10. Result: Writers neither create nor keep a load that would fill a node, and repair leaves the last sixteenth to appends.

## Problem

With two nodes per zone at 75% and a zone down, one node filled and refused up to 15% of the appends while its neighbor fell to 48%. It was marked `FULL` only after 11 s.
The zone's return then filled every node in turn.

Most of this followed from [moves after transient delays](transient-delays.md). Each left four writers on one node and two on the other, balancing was off during an outage, and the fourth writer
fills a node in half a retention period. Each move also chose a random node of the zone that was down, so that zone returned to an uneven load and an uneven history.

## Changes

| Cause | Change | Test |
|---|---|---|
| A writer left a slow node for one that its records would fill | `SpaceLimits` predicts the occupancy from the zone's ratio of retained bytes to load, and the destination must stay below 80% | `HighOccupancyScenarioTest.slowNodeDuringAZoneOutageRefusesNothing` |
| No balancing while a zone is down | A writer balances if one of its nodes is, or will be, above 80% | `writersLeaveANodeThatFillsDuringAZoneOutage` |
| A move changed nodes that it had no reason to change | Among equal partitions, the one that keeps most nodes wins | None of its own |
| Each truncation gave a full node space for a moment, which restarted the controller's count | The count restarts only after a whole stall timeout with space | `ControllerTest.replacesFullNodeAlthoughTruncationsKeepFreeingSomeSpace` |
| Repair copied until the node was full | It pauses when the node is nearly full, or garbage is not reclaimed in time, unless the records may lack a quorum of copies | `RepairScenarioTest.repairLeavesSpaceForAppendsAndContinuesOnceThereIsMore` |

Refused appends in the simulator, for six writers with 30 s of retention and two seeds. The changes were measured together with those for transient delays, not one by one.

| Scenario | Before | After |
|---|---|---|
| A zone is down for 40 s, and returns | 59 and 1,653 | 0, and no move |
| A node is 20 ms late while a zone is down | 2,248 and 2,797 | 0 |
| A node is down for 15 s, and returns with an empty disk | 714 and 1,285 | 0 |

## What failed

- **Balancing only once a node is at 80%.** The small nodes of the test are full at 85%, and restoring an even load only stops the growth. The prediction acts at the first poll instead.
- **The limit on space for every move.** A writer whose acknowledgements from one node were lost stayed there for good, because the other node had no space for it. A delay of 250 ms now overrules
  the limit, and another writer makes room.
- **Treating every partition without two complete peers as urgent.** With a zone down that is all of them, and a substitute went from 66% to 79% in a second while its predecessor still had the records.
- **The first fault of the test for balancing** cut one client from one node entirely. With a zone down, half of that client's metadata logs then had no quorum, so those logs could neither move nor
  truncate, and the retained bytes really grew. The test now drops only the acknowledgements of frames.

## Open

- A zone with one of two nodes down cannot hold 150% of a node, so its other node still fills with new appends. The other two zones commit meanwhile.
- Each thread declares 1 MiB/s besides its measured rate, so the prediction treats threads far below that rate as equal.
- The prediction assumes that a zone's nodes have equal capacities. Otherwise only the measured 80% applies reliably.

## A full node with only large partitions

An unrelated change of the schedule made one seed of `truncationFreesClusterWithUnequalPartitions` fail. Its writer had got further before it blocked. The full node then held two partitions of 49% and 38.7%,
and its sibling 39.7%. The smaller one missed even the sibling's nearly-full mark, by 0.1%, so the node stayed full in a zone that was 62% full. Raising the receiver's limit to that mark did not help.

A real exchange looked impossible, because a full node accepts nothing. But a former member trims what its substitute has copied, so the move need not fit entirely before the source has space again.
As a last resort, one partition now moves if its receiver stays below 85%, and both the source and the pair stay below 75%. Repair still stops at the receiver's nearly-full mark, and balancing then moves small partitions back.
