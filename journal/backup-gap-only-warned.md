# An instance kept committing after a gap

Topic: recovery. Date: 2027-01-10. Result: A gap ends the instance, whoever finds it.

An independent tester of 0.4.0 (a model) found it: find 6 of the backup tests of 0.4.0, `running-instance-ignores-missing-upload`.

- **Symptom:** After the loss of one upload, the instance logged a warning and let the cluster release records that no restore could reach. An instance that took the shard over would have retried forever, as the tester suspected.
- **Cause:** A gap was an `IOException` like a timeout.
- **Fix:** `BrokenChainException` ends the instance with the next timeline's number, at its start, in an uploader and in a compactor. A broken link of the hashes counts too: a paused uploader can refill a lost number.
- **Test:** `BackupInstanceTest.runningInstanceStopsAtAMissingUploadAndDoesNotStartAgain`, `LostObjectTest`. The script passes.
