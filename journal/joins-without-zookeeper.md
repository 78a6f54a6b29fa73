# A node without ZooKeeper never recorded its joins

2027-01-09

**Found by** an independent tester (a model), membership part. Only a2 could not reach ZooKeeper. It was chosen as a substitute, its 11 partitions stayed vacant, and they stopped at the next zone loss.

**Cause.** While at most three nodes have results, each writes its own, and waited for that write without a limit. A voter's part of a barrier had the same fault.

**Fix.** If its own write is still pending after 250 ms, the node also asks the controller to record the results, and any other node if the controller refuses or is unreachable. That needs no knowledge of why the write waits.
Both writes apply only at the result's generation, so the second has no effect.

**The same mistake.** A substitute that accepted connections, but could open none to its sources, also kept its vacancies. A node now reports the last state that it has confirmed, which needs its own requests to a majority
of zones. If that stays outdated for 10 s, the node is replaced like one in a [crash loop](crash-loops.md).

**Tests:** in `FailedNodeScenarioTest`, `substituteWithoutMetadataStoreJoins`, `substituteThatCannotReachItsSourcesIsReplaced` and `voterWithoutMetadataStorePassesBarrier`.

**Cost.** Such a node's joins take 250 ms longer. During a ZooKeeper outage, each batch of results causes four refused requests per second.
