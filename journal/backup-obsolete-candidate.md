# An interrupted first start of a backup left two consumers

Topic: operations. Date: 2027-01-10. Result: Partly fixed: a start drops the consumers of an obsolete candidate, and the other cases are KI-532.

An independent tester (a model) found it: find 3 of the upload tests of 0.4.1, `interrupted-first-start-orphans-consumers`. It is a regression of [publishing the timeline last](backup-refused-start.md). The consumers blocked `log delete`.

**Cause.** If another instance had published the timeline with another id, the next start deleted the candidate, which was the only record of its consumers.

**Fix.** The start reads the candidate, and drops its consumers first if the ids differ. Such a candidate can never be published. A refused drop is a warning, and the candidate stays.

**Open.** A start with other prefixes does not find the candidate. A start that cannot write `timelines/N` keeps its consumers, because the write may have succeeded, and it has already dropped the earlier ones. No fix was attempted: another order of the steps would let a refused start leave a timeline again.

**Test.** `BackupInstanceTest.startDropsTheConsumersOfACandidateWhoseTimelineHasAnotherId`, and the two expected failures after it. The script exits with 0 for its cases `killed-then-0.4.0` and `killed-late-start`. Its other three cases are the open ones.
