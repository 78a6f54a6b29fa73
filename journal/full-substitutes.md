# Appends fill the substitute of a node that is down

Topic: capacity. Date: 2027-01-10. Result: It stays so. A zone that lacks the space cannot store every record, and the full substitute already admits as much as its space permits.

## Problem

With two nodes per zone at 74%, one node's failure gives the other 148% of its capacity to store. Repair [stops before the node is full](admission-policy.md), but appends do not. The question was whether that costs more than the missing space must.

## Measurements

`HighOccupancyScenarioTest` has six writers with 30 s of retention. A node crashes, a second zone follows after 60 s, and all return after another 40 s. Each column has two seeds.

| | **Substitute regardless of space** | Only where the partition fits |
|---|---|---|
| The substitute is full after | 5 to 10 s | 5 to 15 s |
| Refused appends with one node down | 0 | 0 |
| Commits while the second zone is down too | 46% to 72% of the offered ones, per 5 s | 47% to 84% |
| Refused appends 5 s after the return | 0 | 0 |
| The returning node | Reaches 68% and 84% | Becomes full in both |

The space permits 84 / 148, or 57%, of the offered appends while the second zone is down. The system averages 57%.

The space check lost (bb056e83 has it). Writers leave a partition that lacks a voter, and every other partition has the same substitute.

## Not built

- **Keeping half of the writers on partitions without a voter in that zone.** Their records would have two copies from the first second, also in an outage that is too short to fill anything. The second zone's loss would then move them to the same substitute.
- **Stopping repair earlier while a node of the zone is down.** Repair took the substitute from 74% to 85% within 5 s, so this would delay the full state by a seventh of the retention. It would also withhold the third copy in zones where everything fits between that limit and today's.

At the documented sizing a substitute reaches two thirds of its capacity. The sizing page now says what happens with less, and the test asserts that.
