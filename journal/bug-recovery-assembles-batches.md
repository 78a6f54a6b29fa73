# A writer's recovery held a second copy of a batch

Topic: client. Date: 2027-01-10. Result: The comparison keeps only a checksum between pages.

- **Found by:** an independent tester of 0.4.0 (a model), by reading: lead 3 of the client tests of 0.4.0. It has no script, and was not reproduced on real processes.
- **Cause:** `WriterRecovery.compareTail` assembled each stored batch outside any budget, and encoded it again. Concurrent recoveries could so double the pending bytes.
- **Fix:** `AppendFingerprint.Builder` adds each record to a running checksum. All comparisons of appends use it.
- **Test:** `AppendFingerprintTest` checks the result against the encoded body. No test measures the heap of a recovery.
