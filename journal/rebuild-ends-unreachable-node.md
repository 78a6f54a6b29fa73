# A rebuild ended an unreachable node that was rolled back to 0.3.0

2027-01-10. Found by an independent tester (a model), operator part.

**How it showed.** A drained node of 0.3.1 was isolated with a restored ZooKeeper, and restarted there with 0.3.0. It did not answer `cluster rebuild-metadata`, and then exited with code 4. No record was lost.

**Cause.** The merged state takes each node's entry from the history with the most joins, which lacked that start. The [earlier fix](rebuild-ends-restarted-node.md) read the release from the node's own copy, which an unreachable node does not supply.
So the planner read 0.3.1 and assigned a new incarnation, which 0.3.0 takes for a successor's.

**Fix.** For a node that has not answered, `RebuildPlanner.applyLatestStart` takes the incarnation, address and release from the history with its greatest incarnation. The [existing rule](rebuild-ends-earlier-release.md) then applies to that start.
If no history that the rebuild has read holds the start, the rebuilt state does not descend from the node's, so the node detects a fork.

**Rejected.** Correcting only the release keeps the merged incarnation, which is below the disk's. `trust-disks` gives up disks up to the state's incarnation, so it would miss that one.
By reading, an unreachable node that ran 0.3.0 in both histories already had that defect, which the fix also removes.

**Tests.** Both cases of `RebuildPlannerTest.keepsLatestStartOfUnreachableNodeOfRelease030` and `endsIncarnationOfUnreachableNodeThatWasUpgradedInAnotherHistory` fail without the fix. The tester's script passes with real processes of both releases.

**Cost.** If an unreachable node of 0.3.0 has started in both histories, the greater incarnation represents it, and a process with the other exits with code 4. That needs a second, empty or restored disk. The append path is unchanged.
The fix also [kept a node of 0.3.0 running at feature level 5](rebuild-keeps-unsupported-node.md).
