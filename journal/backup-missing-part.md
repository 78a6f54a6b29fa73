# A missing part failed a restore midway

Topic: recovery. Date: 2027-01-10. Result: The planner checks the parts that the restore will read.

An independent tester of 0.4.0 (a model) found it: find 6 of the restore tests of 0.4.0, `missing-part-fails-restore-midway`.

- **Symptom:** The restore failed after it had created logs, and named no time.
- **Cause:** The planner read only manifests.
- **Fix:** `PartChecker` lists the parts, and reads only the manifests that the restore needs anyway. A run that lacks a needed part becomes a gap, and the planner starts again.
- **Test:** `LostObjectTest.restoreNamesAMissingPartUnlessItNeedsNoneOfItsRecords`. The script passes.
