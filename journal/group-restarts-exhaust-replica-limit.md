# Restarts of a group exhausted the replica limit

Topic: ownership. Date: 2027-01-10. Result: Fixed. A snapshot is due at four closed segments, and nodes admit it at the limit.

An independent tester of 0.4.0 (a model) reported this as find 1 of the limits tests of 0.4.0, `group-restarts-exhaust-replica-limit`. After seven restarts, 6,800 of 7,000 quiet logs committed nothing more.

Each restart added a segment per log. Only bytes triggered a snapshot, and nodes at the limit would have refused the snapshot log too. See [the triggers and reserves](snapshot-triggers.md) for the fix.

Tests: `GroupLimitTest.restartsDoNotAccumulateSegments`, `snapshotLogsLeaveReplicasForTakeoversAndHeartbeats`, and the replica limit in `RandomGroupTest`. The script now exits with 0.
