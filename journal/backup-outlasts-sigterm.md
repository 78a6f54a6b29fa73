# A backup instance outlasted SIGTERM

Topic: operations. Date: 2027-01-10. Result: Fixed: the shutdown has a timeout of 10 s.

[The check of release 0.4](release-check-0.4.md) found it: an instance twice still ran 15 s after SIGTERM.

**Cause.** The shutdown hook waited for all of `BackupInstance.close`: 5 s for the uploads, up to 20 s to leave the group without a majority, and ten attempts for each request of a receipt or a compaction.

**Fix.** The hook waits for 10 s. An earlier exit is as safe as a crash.

**Test.** `BackupCommandsIT.startWaitsForTheClusterAndStopsAlthoughTheStoreIsUnresponsive`.
