# A group never truncated at a quota

Topic: ownership. Date: 2027-01-10. Result: Fixed. A refusal makes the logs of its member take snapshots.

An independent tester of 0.4.0 (a model) reported this as find 2 of the limits tests of 0.4.0, `group-never-truncates-at-space-quota`. 200 logs stopped at their quota, or on full nodes, without a single snapshot.

No log had reached its own interval, and the threshold was checked only after an applied record. A timer now evaluates [the triggers and reserves](snapshot-triggers.md).

Tests: `GroupLimitTest.refusedLogMakesIdleLogsFreeTheirQuota` and `idleMemberFreesItsSpaceWithoutARefusal`, and the quota, disk and log limits in `RandomGroupTest`. The script now exits with 0, also with `--without-quota`.
