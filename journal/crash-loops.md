# A node that kept restarting was not replaced

2027-01-09

**Found by** an independent tester (a model), membership part. a1 was killed during the warm-up of 25 starts, and its partitions had no voter in zone a for 60 s. A node whose writes failed with EIO was replaced after 18 to 28 s.

**Cause.** Each start ended the node's silence and began a new restart timeout. Each return also began a new timeout for the node's neighbors, so a flapping node postponed the replacement of a stopped one.

**Fix.** `CrashLoopDetector` measures the restart timeout from the moment at which the node left its partitions. A node that has started twice in that time and has not rejoined is replaced, and receives nothing from
balancing until it has run for the same time. A node's return extends its neighbors' timeouts only once, until it has been healthy for that long.

**Tests:** in `FailedNodeScenarioTest`, `crashLoopWithLongGapsEndsInSubstitution`, `crashLoopWithShortGapsEndsInSubstitution` and `flappingNodeDoesNotPostponeSubstitutionOfStoppedNeighbor`.

**The controller itself.** The test with short gaps later failed in the seeds in which the node was the controller. Each start sent heartbeats in time, so it kept the role, and each start discarded its observations.
Another node now claims the role at the controller's second restart in one term. Test: `crashLoopingControllerLosesItsRole`.

**Cost.** None in normal operation. A new controller starts the timeout again.

**Rejected:** marking the node `DOWN`. It may be the only node of its zone, and a quorum can use it whenever it runs.
