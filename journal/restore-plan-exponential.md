# A restore plan took exponential time in the number of consumers

Topic: recovery. Date: 2027-01-10. Result: The search visits each registration time once per log.

An independent tester (a model) found it in the unreleased fix of [a new consumer's cursor](backup-new-consumer-cursor.md): `restore-plan-is-exponential-in-consumers`.

- **Symptom:** After 60 short jobs with a consumer each, the restore of one log had not ended after 60 s.
- **Cause:** For a consumer without a sample, the search recursed into every earlier consumer, along every path.
- **Fix:** `LogPlanner.CursorFinder` memoizes by time, and iterates, so that a long chain needs no deep stack. It stops at the first stored record.
- **Test:** `RestoreTimeTest.consumerWithoutASampleStartsAtWhatALongChainOfEarlierOnesHeld`, and the job consumers of `RandomBackupTest`. Neither ends with the earlier search. The script passes.
