# A lost description blocked the next timeline

Topic: recovery. Date: 2027-01-10. Result: The next timeline takes the lost one's id from a run.

An independent tester of 0.4.0 (a model) found it: find 7 of the backup tests of 0.4.0, `lost-timeline-object-blocks-next-timeline`.

- **Symptom:** Without `timelines/000001`, every start with `--timeline 2` failed. `verify` ignored a timeline that was missing whole.
- **Cause:** Only that object gave the names of the earlier timeline's consumers.
- **Fix:** Every manifest states the id, so `Timeline.findId` reads one. The proposed warning alone would have left consumers that fill the disks; it remains for a timeline without any object. `verify` checks every number from 1 on.
- **Test:** `BackupInstanceTest.nextTimelineDropsTheConsumersOfOneThatHasLostItsDescription`, `LostObjectTest.verificationReportsATimelineThatIsMissingWhole`. The script passes.
