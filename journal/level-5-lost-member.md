# A restore to feature level 5 hid the records of a rejoined member

Topic: membership. Date: 2027-01-10. Result: Fixed without a new format, because the node's entry already records its start (was KI-341).

**Found by** a reviewer (a model), and on real processes by an independent tester of 0.4.0 (a model): find 2 of the history tests of 0.4.0, `level-5-restore-hides-records`.

**Symptom.** ZooKeeper and b1 were restored to a time when a1 waited to rejoin on an empty disk. Nodes b1 and c1 resumed without a1, and acknowledged sequence 1 a second time.

**Cause.** Level 5 has no member state for a lost node that has started, so every lost member counted as having answered.

**Fix.** `JoinRule` exempts a lost member only while its node is given up, and `trust-disks` gives the node up even if its member is already lost. See [zone witnesses](whole-zone-witnesses.md) for the argument and the model's verdict.

**Tests.** `LostMemberScenarioTest.joinWaitsForALostMemberThatHasRejoinedSinceABackupOfLevel5`, which was an expected failure, and `JoinRuleTest`. The test `stateOfFeatureLevel5HasNoRestartedLostMember` required the unsafe resumption. Its successor requires the same stored state, the wait, and its end by `trust-disks`. The script exits with 0.
