# A rebuild ended a paused node of 0.3.0

2027-01-09

Found by an independent tester (a model), operator part. During a rolling upgrade, a node of 0.3.0 was paused while the metadata was rebuilt. It resumed, and exited with code 4: "Another process has started as this node".

**Cause.** A rebuild assigns a new incarnation to each node that has not answered. Release 0.3.0 recognizes that as the lineage's horizon, which [exact descent](rebuild-descent-and-order.md) no longer raises.

**Fix.** An unreachable node that last started with 0.3.0 keeps its incarnation, if there is one history and the latest membership is proven. Its members are still marked as restarted, so it rejoins before it votes,
and is no continuous source. The new incarnation was to stop a process that had used a state unknown to the rebuild. With exact descent, such a process sees a fork and restarts. It costs nothing.

**Still open.** After a fork or an unproven `--accept-unreachable`, a process of 0.3.0 that still runs exits with code 4, and must be started again. No record is at risk.

**Rejected.** Raising the horizon makes nodes accept a rebuilt state that does not descend from theirs. A lower incarnation makes 0.3.0 restart, but `trust-disks` and the export rely on incarnations that only grow.

**Tests.** `RebuildPlannerTest.keepsIncarnationOfUnreachableNodeOfRelease030`, and the expected failure `doesNotSupersedeNodeOfRelease030AfterFork`.
