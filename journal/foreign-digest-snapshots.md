# A backup copies another prefix's snapshots if their log has a long name

Topic: recovery. Date: 2027-01-10. Result: Open as KI-401. Every fix in the backup could lose a snapshot, so the name must change, which needs feature level 7.

Found by an independent tester of 0.4.0 (a model): find 9 of the security tests, `backup-copies-other-teams-snapshots`.

A snapshot log whose name would exceed 255 bytes is named by a digest of its log. `LogSelection.mayServePrefix` cannot tell whose it is, and keeps it.

I worked through these designs, and built none.

| Option | Why not |
|---|---|
| Compare with the digests of the listed logs | A log can be deleted before its last snapshot is copied, and a restore to an earlier time then lacks it |
| Also compare with the store's logs | An import can create the snapshot log before its log. The verdict then changes after the backup has committed the skipped records, so the snapshot is lost or the timeline ends |
| Require `--snapshot-prefix` | It breaks the documented command, and a check at the start misses later groups |
| **Keep the beginning of the log's name before the digest** | The right fix. A member of 0.4.0 would not find such a snapshot of a truncated log, so it must wait for the level that excludes those members |

Test: `storeLacksTheSnapshotsOfAnotherPrefixsLogWithALongName` in `BackupInstanceTest`, an expected failure.
