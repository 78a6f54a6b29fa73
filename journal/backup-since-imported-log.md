# A search by time omitted the start of an imported log

Topic: recovery. Date: 2027-01-10. Result: The search fails unless a stored record or the earliest time excludes the missing records.

An independent tester of 0.4.0 (a model) found it: find 11 of the backup tests of 0.4.0, `since-omits-missing-records-of-imported-log`.

- **Symptom:** `backup read --since` succeeded for a log that was imported above sequence 0, although earlier records might match.
- **Cause:** Only a first copy set the earliest time, which bounded the missing records.
- **Fix:** That bound applies only to a log that existed at the earliest time.
- **Test:** `LostObjectTest.searchByTimeFailsIfARecordBeforeTheImportedOnesMayMatch`. The script passes.
