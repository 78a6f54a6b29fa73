# A writer continues after the loss of its successor

Topic: consumers. Date: 2027-01-11. Result: Fixed. A writer's recovery adds the boundary of a new history number, as an open does.

An independent tester of [history numbers](history-numbers-level-7.md) (a model) found two wrong answers. In both, a false statement loses a takeover, and the paused earlier writer resumes and assigns the lost sequences again.

| Script | Wrong answer | Test |
|---|---|---|
| `group-serves-lost-snapshot-after-old-owner-resumes` | A group whose store drops the epoch served the snapshot of the lost records, and truncated their replacements | `GroupAfterLossTest.ownerDoesNotServeASnapshotOfLostRecordsThatTheEarlierWriterHasReplaced` |
| `get-range-hides-lost-record` | `getRange` replaced the client's lost position, and the next read continued it | `ReadStartAfterLossTest.nextPageFailsAfterTheRangeOfAWriterWhoseSuccessorIsLost` |

Cause: only an open added a boundary. The resumed writer's records had the earlier number, so one number had two branches, which only the epoch distinguished.

| Option | Assessment |
|---|---|
| Fail every writer at a statement | The writer cannot tell whether it had a successor, so true statements would stop all writers too |
| A snapshot trailer at number 0, and more positions per client | One change per symptom |
| **The recovery that follows the statement adds a boundary at its new segment** (chosen) | It costs no further entry. `findCommonEnd` is unchanged, because the boundary names the writer's own epoch as the previous one |

The format of level 7 changes in one invariant: a boundary may now lie inside the entry's epoch.

Records that were stored before the writer learned of the statement keep the earlier number, like the uncommitted records that a lost open had discarded. Only the epoch distinguishes those from lost ones.
`KnownPositions` therefore keeps a position when a greater one has an earlier epoch (`KnownPositionsTest`), and the manual asks a snapshot store to keep the epoch at every level.
