# A node of 0.3.0 kept serving at feature level 5 after a rebuild

2027-01-10. Found by an independent tester (a model), operator part. A regression of an [earlier fix](rebuild-ends-unreachable-node.md).

**How it showed.** ZooKeeper and a drained node were restored from snapshots that preceded `cluster raise-level`. The node started with 0.3.0 and did not answer `cluster rebuild-metadata`.
It then adopted the state of level 5. After `node undrain`, it could not join the 16 partitions that moved to it. No record was lost.

**Cause.** `RebuildPlanner.keepsIncarnation` kept the incarnation of a process of 0.3.0 whatever the merged feature level, and that release checks the level only at its start.

**Fix.** A node whose release does not support the merged level gets a new incarnation, whether it has answered or not. It exits with code 4, and its next start says to install a later version.

**Tests.** `RebuildPlannerTest.endsIncarnationOfUnreachableNodeThatDoesNotSupportFeatureLevel` fails without the fix. The other fixtures of that class had nodes of 0.3.0 in a state of level 5, and now use level 4 with the same assertions.
With real processes, the node exits, health passes after `node undrain`, and the tester's check of the level passes. That script still exits with 1, because it counts the node's exits as unplanned.

**Cost.** None. The append path is unchanged.
