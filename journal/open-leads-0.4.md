# Open leads of 0.4

Topic: verification. Date: 2027-01-10. Result: What models' reviews and tests suspect but have not shown.

## Seen, without a test

- At twelve times the capacity in `bench/run-scenario overload`, the reports of its peers marked a healthy node as `DOWN`, and 512 partitions moved. Five runs at four times the capacity did not show that. [KI-370](delayed-voters-are-reported.md) may be the cause.
- Under a disk overload, "a read of its disk has stalled" once emptied a node that was only busy. That was before [the probe counted background writes](busy-disks.md), and nobody has examined it.
- In `OverloadedClusterScenarioTest`, a restarted node stays `DOWN` for up to 8 s in about a third of the seeds, although it is ready. The cause was not traced.
- While a zone is down, a node with a slow disk keeps its partitions, as the membership rules demand. Takeovers then took 2 to 4 s for as long as the disk was slow.
- The owner group's check in `bin/test-bench` needs an eviction within a pause of 4 s, and a starved coordinator delays evictions on purpose. One failover on starved cores took 4.3 s, but the check has not failed since it waits for a balanced group.
- In the simulator, the goodput of saturated disks without truncation [fell to 10-40%](crowded-writers.md) for about 6 s at a time. The rewrite into sorted runs is the suspect.
- In the [second hour of stress](second-hour-of-stress.md), a bulk neighbor that saturated the disks stalled the ledger four times for up to 3.5 s.
- In the [release's check](release-check-0.4.md), a backup instance twice still ran 15 s after SIGTERM: once without a majority, and once on starved cores.
- CI no longer runs the fixed schedule that `bench/scale` uses on separate machines.

## Traced

- **"is DOWN: it responds normally".** The controller logged its current observation when the write of an earlier one completed. A node that was silent for 0.7 s and then answered gives that line in `ControllerLogScenarioTest`. The log now has the cause of the published condition.
- **One of 835,000 truncations failed with 300 nodes.** The workload closes or fences writers without waiting for their truncations. Assuming 4 ms per truncation, its rate of takeovers predicts 0.7 failures. A run with six nodes and 1,000 times as many takeovers per log
  had 6 in 14,450, all `ClosedException`. The large run did not record the exception, and was not repeated.
- **A scenario starved the nodes that it observed.** Its condition called `isReady` after every event, which read a node's clock, and the simulator charges for that. Nodes then fell silent for seconds. `isReady` no longer reads the clock.
- **"A standby did not end at the settled end"** in `RollingUpgradeIT` has [its own entry](standby-end-anomaly.md).
