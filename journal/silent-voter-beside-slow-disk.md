# A slow disk prolonged the pause of another zone

Topic: membership. Date: 2027-01-10. Result: Beside a slow or full voter, a silent one is removed only after the restart timeout.

**Found by** an independent tester of 0.4.0 (a model): find 4 of the storage tests of 0.4.0, `slow-disk-prolongs-pause-of-other-zone`.

**How it showed.** Each write of c1 took 1.2 s, and a1 paused for 1.2 s. All logs waited for 5.4 to 7.8 s.

**Cause.** `PartitionPlanner.removeSilentVoters` removed a1 after 0.7 s, because it counted the slow voter towards the remaining quorum. Commits and a1's join then needed the slow disk.

**Fix.** Until the node has been down for `controller.restartTimeout`, only healthy voters count.

**Cost.** Beside a slow or full voter, the barrier after a zone's loss starts after 10 s instead of 0.7 s. A further restart in that time waits for the silent node.

**Test.** `PartitionPlannerTest.keepsSilentVoterBesideSlowOrFullVoterUntilRestartTimeout`.

**Script.** It passes: the longest wait after each of four pauses was 1.2 s.
