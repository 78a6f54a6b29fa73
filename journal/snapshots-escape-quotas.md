# Snapshots escape the quota of their log

Topic: capacity. Date: 2027-01-10. Result: A quota matches only the start of a name. KI-481 is open.

Found by an independent tester of 0.4.0 (a model): find 3 of the security tests of 0.4.0, `snapshots-escape-team-quota`.

The states of an owner group with a quota of 20% grew. All nodes became full while the team was charged 13%, and another team committed 0 of 4 appends. The group had only the access rules that it needs.

Cause: `QuotaAccount.matchesName` puts `_snapshots/GROUP/LOG` under no quota unless one names that prefix. The empty prefix excludes all internal logs, because their refusal would stop every group.
Snapshots now leave a part of the reserve to heartbeats, but they can still fill a node.

Fix to try: charge a snapshot to the quota of its log, and refuse only that log's records.

Test: `TeamIsolationScenarioTest.snapshotsLeaveSpaceToOtherTeams`.
