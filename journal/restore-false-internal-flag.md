# A restore gave internal logs to an ordinary consumer of 0.4.0

Topic: recovery. Date: 2027-01-10. Result: A cursor that a deletion has set proves no flag. Retention keeps that deletion. Open only if the retention of 0.4.0 has removed it (KI-422).

An independent tester (a model) found it in the unreleased [inference of flags](restore-order-and-consumer-flags.md): `restore-of-040-backup-adds-internal-logs`.

- **Symptom:** A consumer of the empty prefix received snapshot records after a restore, and delayed the deletion of a snapshot log.
- **Cause:** At a deletion, release 0.4.0 stored a cursor for every consumer whose prefix matched, and the next creation inherited it.
- **Fix:** A cursor at the end of a stored deletion is no proof. It still counts if another cursor proves the flag.
- **Retention:** A base keeps a log's last deletion while a consumer without the flag has a cursor at or before its end. That costs one version for each such log, and no new format. A cursor before the end counts because a later deletion by 0.4.1 does not move it.
- **No fix for a base of 0.4.0:** Take an ordinary consumer whose cursor a deletion has set to 1, and a consumer with the flag that was sampled at 1 and then stalled, in a log that was only truncated to 1. After the expiry, both stores have the same version, cursor, records and registration.
  Any rule is therefore wrong for one of them. Inferring the flag delivers extra records to the first, and the opposite rule would lose the records that the second holds.
- **Test:** `StoredConsumerTest.infersInternalLogsOnlyFromACursorThatNoDeletionHasSet`. The script passes. `infersNoInternalLogsAfterASecondDeletionAndRepeatedExpiries` covers the retention.
