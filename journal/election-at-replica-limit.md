# No election and no join at the replica limit

Topic: ownership. Date: 2027-01-10. Result: Fixed. Nodes admit the logs under `_groups/` beyond the limit of takeovers.

A review of 0.4.0 (by a model) suspected both bugs, and the simulator reproduced them. A new coordinator's first checkpoint was refused, because its log still had the previous coordinator's segment, which is truncated only after that checkpoint. A member with a new name could not create its heartbeat log.
Nothing was assigned, so nothing was freed. Consumer groups use the same code. See [the triggers and reserves](snapshot-triggers.md) for the fix.

Tests: `GroupLimitTest.restartedMemberBecomesTheCoordinatorAtTheReplicaLimit` and `memberWithANewNameJoinsAtTheReplicaLimit`.
