# Open leads of 0.4

Topic: verification. Date: 2027-01-10. Result: What models' reviews and tests suspect but have not shown.

## Seen, without a test

- Just after a jump of its clock, `importRecord` caps a future timestamp instead of refusing it. `--cap-timestamps` with a fast clock fails midway, and completes when repeated.
- At twelve times the capacity in `bench/run-scenario overload`, the reports of its peers marked a healthy node as `DOWN`, and 512 partitions moved. Five runs at four times the capacity did not show that.
- In `OverloadedClusterScenarioTest`, a restarted node stays `DOWN` for up to 8 s in about a third of the seeds, although it is ready. The cause was not traced.
- No test offers an untrusted certificate to the admin port.

## Traced

- **"is DOWN: it responds normally".** The controller logged its current observation when the write of an earlier one completed. A node that was silent for 0.7 s and then answered gives that line in `ControllerLogScenarioTest`. The log now has the cause of the published condition.
- **One of 835,000 truncations failed with 300 nodes.** The workload closes or fences writers without waiting for their truncations. Assuming 4 ms per truncation, its rate of takeovers predicts 0.7 failures. A run with six nodes and 1,000 times as many takeovers per log
  had 6 in 14,450, all `ClosedException`. The large run did not record the exception, and was not repeated.
- **A scenario starved the nodes that it observed.** Its condition called `isReady` after every event, which read a node's clock, and the simulator charges for that. Nodes then fell silent for seconds. `isReady` no longer reads the clock.
- With all disks limited and five times the load, the controller replaced healthy nodes as slow, [once](hour-of-stress.md).
- `RollingUpgradeIT` once reported "A standby did not end at the settled end", 86 records early, on an overloaded machine. Its history was not kept. The recorder could report that falsely: after an interrupt or a timeout it ignored the standby's pages, and still compared them when the takeover ended.
  It no longer compares an abandoned read. **That this was the cause is not proven.** The recorder of 0.3.1, which that test also runs, has the same comparison.
- A recorder exited in `RoutineFaultRunIT` with a key mismatch, during a certificate's renewal. A combined PEM file was read twice, and is now read once. That fix has no test of its own.
- The owner group's check in `bin/test-bench` printed no `allReady` in two full runs on a loaded machine, and passes alone. No log moved, so the paused member may not have owned one yet. The check is unchanged.
