# Takeovers stop in a long outage of ZooKeeper

Topic: protocol. Date: 2027-01-10. Result: Tombstones expire only through ZooKeeper. KI-484 is open.

Found by an independent tester of 0.4.0 (a model): find 7 of the client tests of 0.4.0, `takeovers-stall-in-zookeeper-outage`. The manual had a caveat for it.

ZooKeeper was down during 50,000 takeovers on nodes of 512 MiB, and the logs retained no record. A takeover with an append and a truncation then took up to 21 s, against 0.8 s. In another run, 14,572 of 22,000 logs stopped until 13 s after ZooKeeper's restart.

Cause: the tombstone generation is in the cluster state. Tombstones count towards the replica limit, at which `AdmissionPolicy.refusesFirstRecord` refuses a new segment. By reading, the append then waits for `OwnedLog.scheduleCleanup`.

Fix to try: run that cleanup at once after a refusal, and count a tombstone as less than a replica. Both only postpone the stop. A full fix needs generations that a partition's voters agree on.

Test: `BlockedTombstoneScenarioTest.takeoversCommitDuringAnOutageOfTheMetadataStore`. With a limit of 100 replicas, the 99th takeover takes over 10 s.
