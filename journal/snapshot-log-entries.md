# Each snapshot enlarges its snapshot log's entry

Topic: ownership. Date: 2027-01-10. Result: This is KI-437 without any failover, and is open.

Found by an independent tester in this round (a model): `snapshot-logs-outgrow-replica-count`.

With 20 and with 100 logs, 500 snapshots of each counted as 4.8 further replicas per log. That fell to about 1.2 when the ranges were archived at 512. Default settings get there in about ten hours at 30 KB/s per log.
In the simulator, the entry of a snapshot log has 2,241 bytes after 300 snapshots.

Cause: `LogSnapshotStore` opens the snapshot log for each save, and an entry keeps the range of each epoch with records, even after its truncation.

Fix to try: archive the ranges of truncated epochs earlier, which also covers takeovers. One writer per snapshot log and ownership would cover only snapshots.

Test: `GroupLimitTest.entryOfATruncatedLogStaysSmallAfterManyTakeovers`.
