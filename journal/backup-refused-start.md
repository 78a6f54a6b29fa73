# A refused backup start left a timeline and a consumer

Topic: operations. Date: 2027-01-10. Result: Fixed: a timeline is published after every step that the cluster can refuse.

An independent tester of 0.4.0 (a model) found it: finds 10 and 11 of the security tests of 0.4.0, `refused-backup-start-leaves-consumer` and `advised-timeline-stops-other-teams-backup`. A leftover consumer blocked `log delete`, and a leftover timeline stopped another team's backup at its restart.

**Cause.** The start stored the timeline first, and then used its rights one by one. An unusable `--metrics-listen` was noticed even later.

**Fix.** The start stores a candidate, opens both consumers, drops the earlier ones and then publishes the timeline. A refusal drops the candidate's consumers. The metrics address is tried first.
Two simpler designs were rejected by reading. Deleting a published timeline races with an instance that has joined it. Registering under an id that is stored nowhere leaves unknown consumers after a crash. A repeated or concurrent start with the same flags finds the candidate and uses its id.
The cluster cannot test the right to drop a consumer. Dropping the earlier log consumer is therefore the commit point, and a refusal for the earlier snapshot consumer is a warning. A refusal after the join leaves the group's logs, which hold back no records. A crash followed by a start with other prefixes leaves the first candidate's consumers.

**Test.** `BackupInstanceTest.refusedStartOfATimelineChangesNothing` and the three tests after it, and `BackupCommandsIT`. Both scripts exit with 0. The refusal no longer suggests `--timeline`, so a copy of the second script passed that flag regardless.
