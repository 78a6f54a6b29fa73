# A stopped backup holds the snapshots of logs that it does not copy

Topic: recovery. Date: 2027-01-10. Result: Its consumer covers all snapshot logs by default. KI-480 is open.

Found by an independent tester of 0.4.0 (a model): find 2 of the security tests of 0.4.0, `stopped-backup-stops-other-teams-group`.

The backup of `analytics/` stopped, with `maxHeldShare` at 10%. The replaced snapshots of a group under `ledger/` filled all nodes, and that group stopped after about 1,900 of 4,800 appends. Restarting the backup ended the stall.

Cause: `BackupInstance.start` registers a consumer of all of `_snapshots/` that is exempt from the cap. The group's name precedes the log's in a snapshot log's name, so no prefix selects the snapshots of one log prefix.

Fix to try: let a registration hold only `_snapshots/*/PREFIX`, or require `--snapshot-prefix` for a new timeline with a nonempty prefix.

Test: `ForeignSnapshotTest`.
