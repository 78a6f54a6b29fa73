# A backup instance exited if the cluster was unreachable at its start

Topic: operations. Date: 2027-01-10. Result: Fixed: it waits.

[The check of release 0.4](release-check-0.4.md) found it. The consumers then held records until someone started the instance again.

**Cause.** The start had no retry.

**Fix.** It repeats each step that fails as unavailable, and prints the cause. A refusal still ends it.

**Test.** `BackupCommandsIT.startWaitsForTheClusterAndStopsAlthoughTheStoreIsUnresponsive`.
