# A new consumer was restored beyond its cursor

Topic: recovery. Date: 2027-01-10. Result: A consumer without a sample starts at what earlier consumers held.

An independent tester of 0.4.0 (a model) found it: find 3 of the restore tests of 0.4.0, `new-consumer-restored-beyond-its-cursor`.

- **Symptom:** A consumer that replaced another was restored at 80, although it had committed 10.
- **Cause:** Without a sample, it started at the truncation point before its registration. A new consumer starts at the first stored record.
- **Fix:** `LogPlanner.findCursor` also takes the cursors of the consumers of that time. Records that only the backup itself held are still skipped, as any new consumer may.
- **Test:** `RestoreTimeTest.newConsumerWithoutASampleStartsAtWhatAnEarlierOneHeld`. The script passes.
