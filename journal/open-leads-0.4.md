# Open leads of 0.4

Topic: verification. Date: 2027-01-10. Result: What models' reviews and tests suspect but have not shown.

## Unconfirmed, by reading

| Lead | Scenario |
|---|---|
| A group's standby skips the loss check at its takeover. `LogFollower.finishReplay` lacks the `checkLoss` of the client's standby | A standby has applied [0, 100), a false statement loses [80, 100), and another process appends 25 records before the standby acquires the log. One attempt failed in its set-up |
| A truncation inside a batch succeeds after a false statement has lost the entry's `hasBatches` | Roll back only the metadata log's partition, open again, and truncate at 1 in a batch [0, 2). |
| An import with batches into a cluster at level 5 fails midway | `LogRestorer.verifyTarget` does not check the level |

## Seen, without a test

- `zookeeper start` creates world-readable files under umask 022. They hold no payloads.
- Just after a jump of its clock, `importRecord` caps a future timestamp instead of refusing it. `--cap-timestamps` with a fast clock fails midway, and completes when repeated.
- `SnapshotScheduler` repeats a failed truncation without logging it.
- A loaded node was marked with "is DOWN: it responds normally", for 0.4 s.
- A consumer with the empty prefix receives the logs of owner groups and their snapshots.
- A backup needs a log's token offset, and no online call returns it.
