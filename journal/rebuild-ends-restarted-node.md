# A rebuild ended a node of 0.3.0 that had restarted in a fork

2027-01-09. Found by an independent tester (a model), operator part.

**How it showed.** An isolated node of 0.3.0 restarted on a restored ZooKeeper. `cluster rebuild-metadata` succeeded, and the node exited with code 4: "Another process has started as this node". No record was lost.

**Cause.** The merge takes each node's entry from the history with the most joins, which lacked that start. `RebuildPlanner.keepsIncarnation` assigned a new incarnation to a process whose own differed from the merged one,
before it reached [the refusal](rebuild-ends-earlier-release.md). It also read the release from the merged entry, which is wrong after a downgrade in the other history.

**Fix.** The planner refuses, and names the node, if a serving process of 0.3.0 has another incarnation than the merged state. It reads a serving node's release from that node's own copy. A refused plan writes no state.

**Cost.** Such a rebuild, also with `--accept-fork`, waits until the node has detected the fork. It then restarts by itself and waits for the rebuild.

**Tests.** The three cases of `RebuildPlannerTest.waitsForServingNodeOfRelease030WhoseStartTheMergedStateLacks` fail without the fix. `endsIncarnationOfServingNodeThatWasUpgradedInAnotherHistory` covers the opposite change of release.
