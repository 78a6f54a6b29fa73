# A team within its quota uses up the replica limit

Topic: capacity. Date: 2027-01-10. Result: No quota counts segments. KI-479 is open.

Found by an independent tester of 0.4.0 (a model): find 1 of the security tests of 0.4.0, `restarts-within-quota-stop-other-teams`.

On nodes of 512 MiB, one team restarted the writers of 4,900 logs ten times without truncating. It stored 5 MB, and its quota refused nothing. Another team then opened 0 of 10 new logs, and committed in 0 of 10 after a takeover, while health passed.

Cause: `QuotaTable.measureReplica` charges no segment, and `ReplicaLimit.refusesRecords` refuses every prefix alike.

Fix to try: give each quota a share of the replica limit, and refuse the first record of a segment above that share.

Test: `TeamIsolationScenarioTest.manyRestartsLeaveReplicasToOtherTeams`.
