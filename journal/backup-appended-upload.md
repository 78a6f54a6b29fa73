# One added upload erased verified history

Topic: recovery. Date: 2027-01-10. Result: The verifier checks what every uploader guarantees, and a later upload cannot change an earlier version.

An independent tester of 0.4.0 (a model) found it: find 4 of the restore tests of 0.4.0, `appended-upload-erases-verified-history`.

- **Symptom:** An added upload raised a log's first sequence. `verify --head` passed, and a restore lacked 90 of 100 records.
- **Cause:** Readers trusted what the last upload stated about all times. No hash fixed the order of versions in a merged run either.
- **Fix:** `RunVerifier` requires a fixed first sequence and earliest time after the first watermark, and ascending uploads, times, epochs and truncation points. A restore ignores the versions after the first upload that reaches its time. `verify --head` names records that were added with earlier timestamps.
- **Test:** `ForgedUploadTest`. The script passes, in a copy whose helper uses the new constructor of `StoredConsumer`.
