# ZooKeeper's snapshots must be synced

## Problem

In the first run with real power loss, two of three ZooKeeper servers never started again: "No snapshot found, but
there are log entries". All their snapshot files had 0 bytes. Without ZooKeeper no restarted node may vote, so the
cluster stayed unavailable. No record was lost. Neither `kill -9` nor the simulator, which models the metadata store
as durable, could have shown this.

ZooKeeper syncs its transaction log but not its own snapshots, and it needs one valid snapshot to replay the log onto.

## Options

| Option | Result |
|---|---|
| `snapshot.trust.empty` | Replays the log onto an empty tree. After a purge of old logs that silently loses state |
| Write the first snapshot durably, and sync before each purge | The first idea. Incomplete: a new leader writes a snapshot under its last transaction's name, in place, so it can truncate the only durable one |
| **Force every snapshot through ZooKeeper's own synced, atomic path (chosen)** | One overridden method. The state is under 1 MB, so the cost is one fsync per snapshot |
