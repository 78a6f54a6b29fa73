# A merged run blocked a backup's other uploads

Topic: recovery. Date: 2027-01-10. Result: Fixed: bodies above 16 MiB have their own limiter.

An independent tester (a model) found this regression of [the upload limit](backup-slow-link.md) before its release, with `merge-blocks-uploads`. With 2 MB/s per connection, a merged run of 60 MB raised the lag from 2.8 s to 36 s.

**Cause.** An upload above the limit ran alone, and all later uploads waited for it.

**Fix.** `PacedHttpClient` passes bodies above 16 MiB through a second `UploadLimiter`. It selects by size, so smaller merged runs still share the limiter of the regular uploads.

**Test.** `PacedHttpClientTest.oversizedUploadDoesNotBlockARegularUpload`. The script exits with 0: in one run, the maximum lag was 3.0 s, as in 0.4.0.
