# Verification

| Entry | Date | Result | Status |
|---|---|---|---|
| [known-failures](../known-failures.md) | 2027-01-06 | The failures of comparable systems, each with its test | Holds |
| [history-checker](../history-checker.md) | 2027-01-06 | Opens sorted by epoch determine a log, so real histories are checked without a search | Holds |
| [old-state-faults](../old-state-faults.md) | 2027-01-08 | The fault runner injects rollbacks, read errors and missing files, which exposed the losses of 0.1.0 | Holds |
| [multi-machine-faults](../multi-machine-faults.md) | 2027-01-06 | Twelve fault runs on separate machines with real power loss, and the faults that they found | Holds |
| [promise-check-0.3](../promise-check-0.3.md) | 2027-01-08 | Five independent checks, with fault runs on separate machines and upgrades, showed no violation in a history. The checks found a lease that let a fenced writer commit, and an audit log without fsync | Holds |
| [simulator-bugs](../simulator-bugs.md) | 2027-01-06 | The bugs that the simulator found before version 0.3 | Holds |
| [simulator-bugs-0.3](../simulator-bugs-0.3.md) | 2027-01-08 | The bugs that it found in version 0.3 | Holds |
| [simulator-fault-coverage](../simulator-fault-coverage.md) | 2027-01-08 | 250,000 seeds had missed real losses because of missing faults and exemptions. It lists what is simulated | Partly superseded by [outage-sequences](../outage-sequences.md) |
| [outage-sequences](../outage-sequences.md) | 2027-01-08 | Overlapping outages with a progress check found 165 stalls and two losses in 3,000 sequences of the old membership rule | Holds |
| [mutation-check](../mutation-check.md) | 2027-01-06 | The simulator catches deliberate mistakes in the production code, the first 39 within 800 seeds | Holds |
| [scale-simulation](../scale-simulation.md) | 2027-01-06 | With 300 nodes and 1,000 writers, the first limit was the fan-out of cluster state changes | Partly superseded by [state-deltas](../state-deltas.md) and [cluster-size](../cluster-size.md) |
| [final-review](../final-review.md) | 2027-01-06 | Reviews of the first release found faults with libraries and harmful requests, but no wrong answer | Holds |
| [speed-review](../speed-review.md) | 2027-01-08 | A review and instrumented runs of the speed changes of 0.2 found two stalls of opens, but no wrong answer | Partly superseded by [node-deletions](../node-deletions.md) and [client-thread-count](../client-thread-count.md) |
| [flaky-tests](../flaky-tests.md) | 2027-01-08 | The races behind tests that failed rarely, and what still depends on speed | Holds |
| [manual-trial](../manual-trial.md) | 2027-01-08 | An application written from the manual alone worked, and showed gaps in the manual | Holds |
| [core-size](../core-size.md) | 2027-01-08 | A search for code to delete found 700 lines. The rejected candidates, and the script that counts lines and tuning constants | Holds |
| [simulated-initialization](../simulated-initialization.md) | 2027-01-09 | The simulated operator initializes again only on the advice of the rebuild command | Holds |
| [moving-logs-in-a-memory-test](../moving-logs-in-a-memory-test.md) | 2027-01-09 | A test waited for records that a moving log does not send | Holds |
| [oracle-after-an-undone-rebuild](../oracle-after-an-undone-rebuild.md) | 2027-01-09 | A rebuild's requirement applies only to its own history | Holds |
| [two-failing-seeds](../two-failing-seeds.md) | 2027-01-10 | A disk without a cluster state keeps its rebuild promise | Holds |
| [changed-tests-0.4](../changed-tests-0.4.md) | 2027-01-10 | Most changed tests were as strict or had lost their mechanism; six checks were restored, and one change of the client had introduced a wrong answer | Holds |
| [open-leads-0.4](../open-leads-0.4.md) | 2027-01-10 | What models' reviews and tests suspect but have not shown, and the design of one admission policy | Holds |
| [test-scheduling](../test-scheduling.md) | 2027-01-10 | Parallel jobs cut CI from 22 to 13 minutes on 32 cores. The target of 10 is missed, because the tests need 290 minutes of CPU time | Holds |
| [backup-independent-test](../backup-independent-test.md) | 2027-01-10 | 58 restores lost no record and had no credit without its debit, but a store that lost objects under a running instance broke the whole backup | Holds |
| [delayed-state-after-a-restore](../delayed-state-after-a-restore.md) | 2027-01-10 | The progress check was wrong about one seed in 30,000. It now notices a state that arrives after the operator's check | Holds |
| [gateway-independent-test](../gateway-independent-test.md) | 2027-01-10 | Four histories with 329,878 appends had no violation, but the Python client reordered appends that waited for capacity | Holds |
| [hour-of-stress](../hour-of-stress.md) | 2027-01-10 | No wrong answer, and at the documented sizing every stall of the clients ended with its cause. A ZooKeeper election and the placement at 76% did not | Holds |
| [second-reading-0.4](../second-reading-0.4.md) | 2027-01-10 | The loss flag of R21 could lose acknowledged records and now ends with the last vacancy; three known issues return in a smaller form | Holds |
| [second-hour-of-stress](../second-hour-of-stress.md) | 2027-01-10 | No wrong answer in 67 minutes, and the clients' stalls ended with their causes or backlogs. A disk overload can still replace a healthy node, and can halve the goodput | Holds |
| [power-loss-on-machines](../power-loss-on-machines.md) | 2027-01-10 | No. Ten power losses of one zone, two zones or all servers left a clean history of 1.9 million committed appends, and the cluster recovered unattended | Holds |
| [release-check-0.4](../release-check-0.4.md) | 2027-01-10 | Six runs with all features on one cluster had no loss or wrong answer in 733,924 acknowledged appends and 20 restores. In a seventh, a zone that was short of CPU time had no voter for at least 95 s | Holds |
| [second-readings-0.4](../second-readings-0.4.md) | 2027-01-10 | The fix of the loss flag was incomplete and shared its gap with 0.3.1; six checks of live behavior are restored; the gateway test is sound | Holds |
| [standby-end-anomaly](../standby-end-anomaly.md) | 2027-01-10 | The recorder's false alarm is reproduced on real processes and fixed; the client ended a takeover early only after a false statement to `trust-disks`, which is fixed too | Holds |
| [upgrade-checks-0.4](../upgrade-checks-0.4.md) | 2027-01-10 | The data of all four releases opens, a rolling upgrade and its rollback leave a clean history, and the ledger of 0.3.1 runs unchanged; the archive's Python package and the upgrade guide needed fixes | Holds |
| [release-0.4](../release-0.4.md) | 2027-01-10 | The checks of the finished code found no loss or wrong answer beyond the known issues. The p99 of 15 ms holds only on one quiet machine | Holds |
| [untraced-stalls](../untraced-stalls.md) | 2027-01-10 | They are listed as KI-491, KI-492 and KI-493 | Holds |
| [zone-outage-test-under-starvation](../zone-outage-test-under-starvation.md) | 2027-01-10 | Untraced; the test is unchanged | Holds |
| [leads-of-the-first-fixes](../leads-of-the-first-fixes.md) | 2027-01-10 | None of these is a confirmed bug; each is where the next testers should aim | Holds |
