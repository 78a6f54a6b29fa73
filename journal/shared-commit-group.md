# A commit waited for another commit's refused cursor

2027-01-09. Found by a developer (a model), from the lead that a shared `CommitGroup` could report a commit that was not stored.

**The lead is wrong.** A group completes only when all its batches have, and a batch only when a quorum has accepted each of its requests. A group drops its batches only after its last commit has ended. In the test, the refused commit fails before and after the fix.

**How it showed.** The reverse happened. At the cursor limit, a commit of stored cursors timed out if a commit with a refused first cursor shared its flush.

**Cause.** [refused-first-cursor](refused-first-cursor.md) separated the batches, but not the groups that wait for them.

**Fix.** Commits with a first cursor have their own group.

**Test.** `CursorLimitScenarioTest.commitsOfOneFlushReportTheirOwnOutcomes`.
