Superseded in part by [measured-placement](measured-placement.md): writers no longer estimate a node's capacity.

# Writers stay on a saturated voter during a zone outage

Topic: capacity. Date: 2027-01-10. Result: Three rules of the placement each blocked the move. The [measured placement](measured-placement.md) replaces them.

Found by a model in the [full-size runs of 0.4.0](full-size-0.4.md). With zone a paused, the seven or eight writers of one node had medians of 130 to 390 ms for the whole outage, and the p99 was 15 s. Another node of that zone stayed empty.

## Causes

1. `findStarvedNodes` excludes a node as a destination, but its low load still lowers the zone's mean. Above a loop utilization of 70%, `LoadLimits` allows only that mean plus one writer, so no destination remains.
2. `CapacityEstimator` assumes CPU time in proportion to load. The nodes' loops used 0.63 cores plus 0.13 per 100 MB/s.
3. After two urgent moves, a delay must reach 250 ms or last for 20 s.

## Fixes to try

The simulation has 34 writers, six nodes per zone, one starved node, loops that are 80% busy, and one node whose ingress is 80% of its load. These are the p99 of seconds 10 to 20 in three seeds:

| Variation | p99, ms |
|---|---|
| None | 11,189 to 11,333 |
| Idle loops, or no starved node | 4 |
| No starved node, but loops that are 90% busy | 9,800 to 10,193 |
| Unlimited moves | 11,189 to 11,333 |
| The mean counts only usable nodes | 11,570, 11,227 and 4 |
| No load limit above a delay of 250 ms | 1,804 to 6,834 |
| A: the limit is the loop's estimated saturation | 4; after two earlier moves 4, 6,516 and 4 |
| A, and without a spare voter 50 ms justifies a further move | 4, also after two earlier moves |

The last row was a prototype that never ran on machines. It gives up the reserve of 30%, which `StarvedNodeScenarioTest` asserts, and it leaves cause 2.

Tests: `SaturatedVoterScenarioTest` has one expected failure per cause.
