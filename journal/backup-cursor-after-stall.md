# A restored cursor was ahead after a stall of the store

Topic: recovery. Date: 2027-01-10. Result: A sample is dated by the cluster's time after its response.

An independent tester of 0.4.0 (a model) found it: find 4 of the backup tests of 0.4.0, `restored-consumer-skips-records-after-store-stall`.

- **Symptom:** A restored consumer skipped up to 310 records that it had committed only after the restored time.
- **Cause:** A sample took the date of a progress event, which had waited in a buffer. The lists of consumers had the same fault, so a consumer that was dropped or expired later was missing or expired.
- **Fix:** `CursorSampler` reads the confirmed time after each response. `ConsumerTracker` keeps a removed consumer until the watermark has passed the first list without it.
- **Test:** `RestoreTimeTest`, and the backlogs of `RandomBackupTest`. The script passes.
