# A restore gave internal logs to an ordinary consumer of 0.4.0

Topic: recovery. Date: 2027-01-10. Result: A cursor that a deletion has set proves no flag. Open after retention has removed the deletion (KI-422).

An independent tester (a model) found it in the unreleased [inference of flags](restore-order-and-consumer-flags.md): `restore-of-040-backup-adds-internal-logs`.

- **Symptom:** A consumer of the empty prefix received snapshot records after a restore, and delayed the deletion of a snapshot log.
- **Cause:** At a deletion, release 0.4.0 stored a cursor for every consumer whose prefix matched, and the next creation inherited it.
- **Fix:** A cursor at the end of a stored deletion is no proof. It still counts if another cursor proves the flag.
- **Open:** In a base, such a cursor equals the log's first record, as does that of a stalled consumer with the flag. Ignoring both would lose the records that the second holds.
- **Test:** `StoredConsumerTest.infersInternalLogsOnlyFromACursorThatNoDeletionHasSet`. The script passes.
