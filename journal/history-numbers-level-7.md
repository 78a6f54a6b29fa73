# History numbers at feature level 7

Topic: consumers. Date: 2027-01-10. Result: Applied again. Readers skip no replacement and keep no lost record in the simulator, and a read checks its start before it takes a history from a view.

## Problem

The [revert](history-numbers.md) left KI-8, 9, 206, 435 and 488 open, and a review of 0.4.0 (by a model) called it a mistake. Both independent tests had broken the design in one way: a stream that started at a bare sequence took its history from its first view.
Since then, level 6 has shipped, and backups, consumer groups and the gateway were built without positions. The core is unchanged: a number in the cluster state, boundaries in the entry, and positions of number, epoch and sequence.

## Where a read starts

| Option | Assessment |
|---|---|
| The first view | The guess that broke the design twice |
| The client's first history number, for all logs | After one true statement, a long-lived client could never again start behind a boundary |
| The client's number at the call, alone | It misses a read before the statement and a subscription after it. It also failed 20 of 374 ordinary seeds after true statements, because idle clients have an old number |
| The client's positions per log, forgotten at the first failure | A second reader of the client, or a plain retry, then continues the lost record |
| The same, never forgotten | An application that has rebuilt its state could not continue until the log has passed the lost end |
| **The caller's position; otherwise the client's positions, until the loss is reported and the replacement seen; and the number at the call, if the first view took a second or the start was beyond the end** (chosen) | `ReadPosition` and `KnownPositions` |

A client records a position when a read ends, at `getRange`, and when a writer opens or stops, so a page costs no lookup.

**What no design can decide.** A sequence from an earlier process is the same number in both histories, and so is one that two readers of one client use for different histories. Only a position tells them apart.
For the same reason, a read from beyond the end fails at a boundary below its start even after a true statement. The simulator's oracle accepts that one message, for such a start or after a second's wait, and only after a statement.

## Other changes from the first design

| Case | Change |
|---|---|
| Forks and `--accept-unreachable` | Every rebuild that merges a fork, lacks a node or has that flag raises the number. A rebuild that reaches all nodes of one history does not |
| A writer with a stale state (KI-488) | The notice that nodes already push on append connections has the number, and precedes their next acknowledgement. Refusing stale appends would have added a field to every frame. Nodes that have not learned of the statement still acknowledge, as they do before it |
| Replays | They query again too. An old view can name a segment id that the new history uses again |
| A lost cursor that no commit exceeded, so that a deletion waited | An instance whose stored cursor is lost commits under the latest boundary. It does so only then, because an instance that lags would otherwise move the cursor back after a true statement |
| Snapshots without a position (KI-435) | Above number 0, the position is a trailer of the state, which every store keeps. No trailer therefore means number 0, also for 0.4.0's snapshots. An application's own snapshot has none either, and counts once the log is truncated beyond the boundary |
| Backups | A sampled cursor is limited to the uploaded end. The backup notices the loss of uploaded records by their fingerprint, but not that of later ones |
| The gateway | Records have the number, and commits and reads take it with the epoch. A commit inside a batch drops the epoch, because the preceding record can have another |
| Listed records that no node has (KI-206) | After a timeout, the consumer asks every voter, and fails if all lack records of the closed segment. A per-log event would not reach a `LogConsumer`. Its other logs advance for one timeout per start |

## Levels 5 and 6

The first design reset all consumers at a statement below its level. A node of 0.4.0 would not do that, and its openers still ask for resets. So the opener's reset, the tags and the inference of given-up disks stay, and so do their gaps (KI-610).
`LostRecordDetector` and the three separate checks of tags are deleted: a tag is now a weaker epoch in `findCommonEnd`. At level 7 the opener resets only a cursor that no boundary limits, as after a rollback that nobody has stated.

## Results

| Seeds | Command | Failures |
|---|---|---|
| 2051000000-2051001499 | `bin/simulate --false-statements` | 0 |
| 2061000000-2061001099 | `bin/simulate` | 0 |

The false-statement runs now also continue a record that was read up to 15 s earlier, by its sequence or from another client's position, and each failure has one of four invariants. They have no forks, groups or backups, which only scripted tests cover.
`RollingUpgradeIT` upgrades a real build of 0.4.0 under load, rolls it back and raises the level, and a consumer continues at its cursor after each step.

One of the first 1,500 false-statement seeds failed (2050001699, `NO_SILENT_STALL`): a tail waited for a lost archive, although its record was truncated. A read of a truncated record now loads no archive, and a consumer fails at a lost one.
The first form of that fix made a tail with a running fetch query forever (ordinary seed 2061000077).

## Cost

- A cursor takes 32 bytes of heap instead of 16, and the cursors' budget has doubled. A `LogRecord` has one more field, and a page allocates one position. The append path is unchanged.
- `bench/run-scenario reads replay replay replay replay tail --megabytes 600 --record-bytes 100 --rate 0 --node-capacity 2GiB`, three runs each on 32 AMD EPYC cores: the median of 15 reads was 511 MB/s (433 to 595), against 527 (445 to 607) before. The CPU time of a run was 278 s against 283. Both differences are within the spread.
- A client keeps up to 16,384 positions, about 3 MB with short names.
- After a lost open, a consumer repeats the surviving epoch. If it has committed that epoch again before the log's next open, a deletion waits until the log has another record or the instance restarts.
