# Writers move between nodes that pause equally often

Topic: capacity. Date: 2027-01-10. Result: Open as KI-494; release 0.4.0 has it too, and its test had passed on one seed.

`occasionalPausesOfAllNodesCauseNoMoveOnceThePeaksHaveFormed` in `StarvedHotLogScenarioTest` allows fewer than six moves in the first 10 s, and none in the next 20 s. It has failed since b258a503, the zone witnesses.
That commit changes the messages of a cluster's start, and so the seed's later draws. It does not touch the choice of partitions.

| Code | Seeds of 24 with six or more early moves | Seeds with later moves | Failed seeds |
|---|---|---|---|
| Release 0.4.0 | 2 | 0 | 2 |
| This round | 1 | 2 | 2 |

The sample is too small to say whether later moves have become more likely. No fix was attempted, because it belongs with KI-470 and KI-471, which change the same policy.
The test keeps its limits, workload and seed, and is marked as expected to fail. Until the fix, it guards nothing, and an unrelated change can make it pass. The fix should run it on 24 seeds.
