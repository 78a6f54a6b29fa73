# Open leads and unbuilt designs of 0.4

Topic: verification. Date: 2027-01-10. Result: What models' reviews and tests suspect but have not shown, and the design of one admission policy.

## Unconfirmed, by reading

| Lead | Scenario |
|---|---|
| A group's standby skips the loss check at its takeover. `LogFollower.finishReplay` lacks the `checkLoss` of the client's standby | A standby has applied [0, 100), a false statement loses [80, 100), and another process appends 25 records before the standby acquires the log. One attempt failed in its set-up |
| A truncation inside a batch succeeds after a false statement has lost the entry's `hasBatches` | Roll back only the metadata log's partition, open again, and truncate at 1 in a batch [0, 2). |
| A node accepts an append that ends inside a batch | The test kit's `forceUnknownOutcome` once stored only a batch's first record, and the next takeover hung |
| An import with batches into a cluster at level 5 fails midway | `LogRestorer.verifyTarget` does not check the level |

## Seen, without a test

- `zookeeper start` creates world-readable files under umask 022. They hold no payloads.
- Just after a jump of its clock, `importRecord` caps a future timestamp instead of refusing it. `--cap-timestamps` with a fast clock fails midway, and completes when repeated.
- `SnapshotScheduler` repeats a failed truncation without logging it.
- A loaded node was marked with "is DOWN: it responds normally", for 0.4 s.
- A consumer with the empty prefix receives the logs of owner groups and their snapshots. A full cluster accepts no snapshot, so a group cannot free its own space.
- A backup needs a log's token offset, and no online call returns it.

## One admission policy

`decide(source, id, replica)` would return accept, use the reserve, or refuse with a cause and its limit. The sources are live, draining, relay, repair, urgent repair and state change. The causes are disk, reserve, volume, heap, log limit and
full quorum, and quotas would be further ones. It would absorb the checks in `ReplicaService`, `FrameService`, `ReplicaTable`, `ReplicaLimit`, `RelayLimit` and `Backfiller`.
