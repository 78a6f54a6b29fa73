# Stalls and failures of 0.4.0 that have no test

Topic: verification. Date: 2027-01-10. Result: They are listed as KI-491, KI-492 and KI-493.

Models saw these in measurements and stress tests of 0.4.0. None has been traced.

| Issue | Observation | Next step |
|---|---|---|
| KI-491 | At four times the CPU's capacity, the median goodput was 81%, with dips to 24%. The backlog [needed up to 39 s](recovery-from-cpu-overload.md), and over 45 s on shared cores | Repeat it with a core per node and with larger disks, to separate a backlog on few nodes from compaction |
| KI-492 | Under a disk overload, a stalled read [once emptied a node](open-leads-0.4.md) that was only busy | Add reads to `BusyDiskScenarioTest` |
| KI-492 | A restarted, ready node stayed `DOWN` for up to 8 s in a third of the seeds of `OverloadedClusterScenarioTest` | Seeds 1 to 6 now show no such node at any of the ten seconds after the restart, so try more seeds |
| KI-493 | [Four stalls of up to 3.5 s](second-hour-of-stress.md) beside a bulk neighbor, and 1.2, 3.0 and 7.3 s after a zone's return | Check whether the first four are [sorted runs](sorted-runs-on-saturated-disks.md). The nodes lacked CPU time during the last two |
| KI-493 | [6.8 s](hour-of-stress.md) after two nodes swapped addresses, and a `cluster health` of 97 s beside a bulk neighbor | Repeat the first without the JVM's DNS cache |
| KI-493 | [Nine failed appends](constant-cost.md) on 36 nodes; failed operations of groups, unverified logs, and [a writer at 627 ms](nine-nodes.md) beside a probe of 28 ms; [last opens at 2.7 s](late-opens-at-full-load.md) | Record each failure's exception in the benchmark, and repeat the runs |
