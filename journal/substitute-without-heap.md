# A restart during a zone outage leaves all partitions on a node without heap for them

Topic: membership. Date: 2027-01-10. Result: The planner ignores the heap, and returns no partition. KI-473 is open.

Found by an independent tester in this round (a model): `partitions-stay-on-substitute-without-heap`.

Zone a had two nodes with heaps of 384 MiB and 150,000 logs with hash placement, at 59% of their replica limit. Zone c was down, and a1 restarted once after SIGTERM. It returned with no partition, and a2 was at 118%.
120 s later, 100 of 100 takeovers timed out with "Too many segments for the node's heap", after fencing the previous writers. From 79% on, a2 could not complete its last join, and a partition had `NO_QUORUM`. With zone c up, the same run passed at 86%.

Cause, by reading: `PartitionPlanner.restoreQuorums` moves all of a restarting node's partitions without regard to the target's heap. `movePartitionTo` needs a spare voter, so none returns. `FailureDetector.isUnableToJoin` does not know joins that wait for heap.

Fix to try: report heap usage to the planner. Return a partition to its running former voter if the substitute is at its limit or cannot join, as `returnUncopiedPartitions` does for disk space.

Test: `RestartInOutageScenarioTest.takeoversCommitAfterARestartDuringAZoneOutage`.

That fix is not sufficient, by reading. The substitute would stay a former member of the returned partitions, and `HistoryReleaser` removes no replica while a zone is vacant, so its usage would not fall.
A fix also needs a release that two zones confirm, or replica counts per partition, with which the planner can refuse the first move. Neither was built.
