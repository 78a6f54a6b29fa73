# Lag near the cluster's capacity cascaded

2027-01-09

**Found by** the [check of release 0.3.0](promise-check-0.3.md), in the simulator. With 36 nodes near their capacity, the controller marked nodes as slow 29 times in five minutes, and then did not replace a disk with a latency of 50 ms.

**Cause.** Only nodes that had been published as slow raised the severity that a further replacement needs. Each replacement overloaded its substitutes, and the markings then hid the real fault.

**Fix.** For a node with a fast disk, the required severity doubles with each other node that has lagged with a fast disk in the last two minutes, published or not, up to 16 times. That applies once a ninth of the nodes has lagged. The rule for slow disks is unchanged.

**Failed attempts.** Without that threshold, three starved nodes of 36 kept each other from being replaced, and `StarvedNodeScenarioTest.hundredWritersLeaveThreeStarvedNodesOf36` failed. One doubling per ninth of the
nodes passed that test, but allowed three markings near capacity, and so did counting only ended lags in full. The two tests are close: they have two and four other lagging nodes at the first decision.

**Tests:** `causesNoCascadeWhenAllNodesAreNearCapacity` and `replacesSlowDiskOrStalledNodeWhenAllNodesAreNearCapacity` of `LaggingNodeTest` are restored with their former limits and seeds. The nodes now really lag.

**Cost.** Beside four other lagging nodes, a node that lacks CPU time is replaced only at a delay of 160 ms or more. Quorums hide it meanwhile.
