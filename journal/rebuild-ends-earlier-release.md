# A rebuild ended a paused node of 0.3.0

2027-01-09

Found by an independent tester (a model), operator part. During a rolling upgrade, a node of 0.3.0 was paused while the metadata was rebuilt. It resumed, and exited with code 4: "Another process has started as this node".

**Cause.** A rebuild assigns a new incarnation to each node that has not answered. Release 0.3.0 recognizes that as the lineage's horizon, which [exact descent](rebuild-descent-and-order.md) no longer raises.

**Fix.** An unreachable node that last started with 0.3.0 keeps its incarnation, if there is one history and the latest membership is proven. Its members are still marked as restarted, so it rejoins before it votes,
and is no continuous source. The new incarnation was to stop a process that had used a state unknown to the rebuild. With exact descent, such a process sees a fork and restarts. It costs nothing.

After an accepted fork or an unproven `--accept-unreachable`, such a node keeps its incarnation too. Those rebuilds raise its minimum disk incarnation, at which 0.3.0 restarts by itself, so no process survives that the new incarnation would have stopped.

**A fork in which at most one history has joins.** Only a raised minimum disk incarnation would restart a process of 0.3.0, and that makes it copy its whole directory. Letting it run on was first rejected, because two histories can assign one member id.
That needs a join in a history other than that of the process. So a process whose state belongs to a history with every join keeps its incarnation, and rejoins like one that did not answer. So does an unreachable one, since after a fork the proof needs an answer from every node that a quorum can include.

For a serving process of another history, the command refuses before it writes, and names the node. Such a node restarts by itself once it reads the flagged store or polls a peer of the other history. The automatic rebuild never merges such a fork.
No real process of 0.3.0 was run through these cases. A build that applied the rule to every node passed 300 seeds with forced metadata restores, in which plans kept 51 such incarnations.

**Rejected.** Raising the horizon makes nodes accept a rebuilt state that does not descend from theirs. A lower incarnation makes 0.3.0 restart, but `trust-disks` and the export rely on incarnations that only grow.

**Tests.** `RebuildPlannerTest.keepsIncarnationOfUnreachableNodeOfRelease030`, `doesNotSupersedeNodeOfRelease030AfterFork`, `restartsServingNodeOfRelease030AfterAcceptedFork`,
`doesNotSupersedeServingNodeOfRelease030AfterForkWithoutJoins` and `waitsForServingNodeOfRelease030ThatLacksJoinsOfAnotherHistory`.
