# A commit that the next open did not see skipped the replacing records

2027-01-10. Left open by a developer (a model) in [cursors-beyond-the-end](cursors-beyond-the-end.md).

## How it showed

A false statement to `trust-disks` lost a delivered record. Its commit was stored only after the next open, or only on a voter that missed that open. The consumer's next instance skipped the record that replaced it, without an error.

## Cause

A cursor was only a sequence, so it could not distinguish the lost record from its replacement.

## Fix (R26)

A commit carries the epoch of its last record. From feature level 5 on, a node stores that epoch modulo 65,535 as a **tag** in the cursor's 64 bits. Replicas keep the greater sequence with its tag, so a merge is still a maximum.
An instance fails with `ClosedException` if the log's entry assigns the cursor's last record to an epoch with another tag.

**No false failure.** A tail queries the entry after it has read the cursor, so by R10 that entry lists the record's epoch, and by R9 its range is final. The epoch comes from the instance's own delivery, never from the committed page, which an application can construct.

**Compatibility.** Version 0.3.0 skips the request's new field. A tagged cursor is encoded under the complement of its consumer's id, so a client of 0.3.0 that connects during the raise reads no cursor instead of too great a one. Both were checked with its decoders.

| Alternative | Why not |
|---|---|
| The whole epoch beside each cursor | It adds half to the cursors' heap, and so lowers their limit in every cluster |
| One tag per log | Another consumer's later commit overwrites it |
| Voters lower their cursors when an entry arrives | Every merge of replicas would decode entries, and a cursor that arrived before its entry would move back |

## A deletion ignored the tag

An independent tester (a model), cursor part, deleted such a log. The deletion compared only sequences, so the consumer skipped the replacing records without an error.
It now waits for a consumer whose tag contradicts an entry that was read after the cursor, and fails at its timeout. That is the instance's condition, and needs no further request.
`TaggedCursorDeletionTest` fails without the fix.

The same tester showed that the advised drop releases the held records of all other logs. A second consumer that is registered before the drop keeps them, so the errors and the manual now advise that. No automatic reset was attempted.

## Still open

These cursors depend on the opener's check alone:

- Those without a tag: commits below level 5, of another instance's pages, of an epoch before the instance's latest, or from sequence 2^47 on. No tag can be stored while nodes of 0.3.0 run, because they would release no records.
- Those whose replacement has the same tag, as in an epoch that is granted twice, or whose epoch's range is forgotten, or in an archive that does not contain the cursor's next record. `taggedCursorInAnArchivedEpochStopsTheNextInstance` and `taggedCursorInAForgottenEpochStopsTheNextInstance` are expected to fail.

The three earlier tests now run without tags and are still expected to fail, as is `taggedCommitInARepeatedEpochStopsTheNextInstance`.

## Tests

`GivenUpDiskTest.taggedCursorOfALostRecordStopsTheNextInstance`, `taggedCommitAfterTheNextOpenStopsTheNextInstance` and `taggedCursorOfAVoterThatMissedTheNextOpenStopsTheNextInstance` fail without the check.
`wrongEpochInACommittedPageStopsNoInstance` and `CursorsTest` cover the other cases.

## Cost

A new encoding at level 5, with two or three more bytes per cursor on disk and the same heap. The instance does not recover by itself: the operator drops the consumer, which releases its held records.
