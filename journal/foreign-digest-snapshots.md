# A backup copies another prefix's snapshots if their log has a long name

Topic: recovery. Date: 2027-01-10. Result: At feature level 7 the name keeps the beginning of its log's name. KI-401 remains for snapshots of earlier levels.

Found by an independent tester of 0.4.0 (a model): find 9 of the security tests, `backup-copies-other-teams-snapshots`.

A snapshot log whose name would exceed 255 bytes is named by a digest of its log. `LogSelection.mayServePrefix` cannot tell whose it is, and keeps it.

I worked through these designs, and built the last once feature level 7 existed.

| Option | Why not |
|---|---|
| Compare with the digests of the listed logs | A log can be deleted before its last snapshot is copied, and a restore to an earlier time then lacks it |
| Also compare with the store's logs | An import can create the snapshot log before its log. The verdict then changes after the backup has committed the skipped records, so the snapshot is lost or the timeline ends |
| Require `--snapshot-prefix` | It breaks the documented command, and a check at the start misses later groups |
| **Keep the beginning of the log's name before the digest** | The right fix. A member of 0.4.0 would not find such a snapshot of a truncated log, so it must wait for the level that excludes those members |

## The fix

`SnapshotLogNames` states the rule for groups and backups. The name is `_snapshots/GROUP/PREFIX~DIGEST`, where the prefix has at least 139 bytes. A backup omits it unless that prefix and its own overlap.
A group learns the level from the new `PuffinClient.readFeatureLevel`, because it may not depend on the protocol module.

| Case | Handling |
|---|---|
| A snapshot under the earlier name | A save opens that log, which fences other saves, and yields to a later snapshot in it. Otherwise it saves under the new name, and then truncates the earlier log to its end. A deletion would wait for a stopped backup |
| A member that has not yet seen the raise, or a restore into a cluster of level 6 | A load reads both names at every level, the earlier one first, and takes the greater end. A restore merges the two in the same way |

## Costs and what remains

- Only logs with such a name pay: one more range query for each save and load, and an empty log that remains after the migration.
- The truncation of the earlier log is not postponed for a new snapshot that is dated more than 3 s ahead. A restore to those seconds names the log as one without a usable snapshot.
- A name of level 6 still shows nothing, and a backup must copy it. So must a backup whose prefix extends the retained one.

Tests: `BackupInstanceTest.storeHasOnlyTheSnapshotsOfItsOwnLogsWithLongNames`, `SnapshotNameTest` and `LogSnapshotStoreTest`. The expected failure in `BackupInstanceTest` now stands for the earlier name.
