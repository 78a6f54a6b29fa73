# A lost shard was copied again from the cursors

Topic: recovery. Date: 2027-01-10. Result: A chain must reach every cursor that the backup has committed.

An independent tester of 0.4.0 (a model) found it: find 1 of the backup tests of 0.4.0, `lost-shard-restarts-at-cursors`.

- **Symptom:** After a shard had lost all its uploads, the instances continued, `verify` passed, and a restore lacked 50 untruncated records.
- **Cause:** A chain without a watermark counted as a first copy, which may start anywhere.
- **Fix:** Before it skips records, the uploader reads the backup's cursor from the cluster. It also compares the chain with the receipts. [The design](backup-completeness.md) has the alternatives.
- **Test:** `LostObjectTest.emptiedShardIsNoFirstCopyIfTheBackupHasCommitted`, and the losses of `RandomBackupTest`. The script passes.
