# A repaired log was restored without its new records

Topic: recovery. Date: 2027-01-10. Result: Each creation of a log is searched by itself.

An independent tester of 0.4.0 (a model) found it: find 3 of the backup tests of 0.4.0, `repaired-future-log-loses-records`.

- **Symptom:** A log with future timestamps was deleted and opened again. The restore had none of its 100 new records.
- **Cause:** The search assumed ascending timestamps, and the deletion took the date of the last record.
- **Fix:** A change has its own date, and `LogPlanner` searches from the last deletion. That also restores such a log from a backup of 0.4.0. See [the design](backup-dates.md).
- **Test:** `RestoreTimeTest`, and the future timestamps of `RandomBackupTest`. The script passes.
