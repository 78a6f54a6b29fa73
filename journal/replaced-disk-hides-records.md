# A replaced node with a faulty disk hid records after a restore

Topic: membership. Date: 2027-01-10. Result: Fixed by zone witnesses, except for nodes that the restored state lacks or has given up (was KI-343).

**Found by** the membership model, and on real processes by an independent tester of 0.4.0 (a model): find 1 of the history tests of 0.4.0, `replaced-empty-node-hides-records`.

**Symptom.** Nodes c1 and a1 were replaced, and a1 lost its disk. After ZooKeeper and b1 had been restored, these three acknowledged sequence 1 a second time, and health passed.

**Cause.** R21 accepted a quorum without a continuous source once all its nodes had answered, and asked no substitute.

**Fix.** Such a join also needs [every node of a majority of zones](whole-zone-witnesses.md).

**Tests.** `ZoneWitnessScenarioTest`, whose first scenario was an expected failure, and `MembershipModelTest`. The script exits with 0.
