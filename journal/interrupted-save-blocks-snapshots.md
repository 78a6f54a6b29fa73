# An interrupted save blocked all later snapshots

Topic: ownership. Date: 2027-01-10. Result: Fixed. A limit for snapshot logs applies to each save, and an equal save is continued.

An independent tester of 0.4.0 (a model) reported this as find 5 of the groups tests of 0.4.0, `interrupted-save-blocks-snapshots-at-limit`. With the documented limit of twice the snapshot, a kill during a save left a partial message, and no later save fitted beside it.

Only a complete save can truncate such a message. See [the triggers and reserves](snapshot-triggers.md) for the options.

Tests: `GroupLimitTest.snapshotsContinueAtTheirLimitAfterInterruptedSaves` and `LogSnapshotStoreTest.continuesAnInterruptedSaveOnlyIfItsRecordsAreEqual`. The script now exits with 0.
