# Changes and progress for consumers

Topic: consumers. Date: 2027-01-10. Result: Changes are derived from committed state, and two batched quorum reads per round prove that a slot is complete.

## Problem

A backup must restore each log's range and last epoch, and must tell an idle log from one whose records are late. Consumers received only records.
A metadata log keeps only its latest entry, a truncation is in a segment's position and is never pushed, and a watch hears one voter, which may lag.

## Options

Only the chosen options were built.

| Question | Option | Assessment |
|---|---|---|
| Where changes come from | A log of changes | A write for each of 4,000 truncations per second, and its own retention |
| | **The committed state** | Changes can merge, and each assignment repeats the state of all logs, also the deleted ones. Nothing needs a commit |
| A deletion that a new log has replaced | Report a truncation | Enough for a restore, but a mirror would keep the old log. `deleteLog` followed by an open hits this race at once |
| | **Record the creation in the entry** | Two varints, only for a log that was created again |
| Proof of completeness | `getRange` for each log | 6 requests per log and round: 240,000 per second for 40,000 logs |
| | List all replicas of every partition | Each instance would make every node scan all its replicas |
| | **Read the known segments, then list the metadata positions** | 3 requests per partition and step. Only changed logs need a query |
| A consumer that is behind | One mark per round | Hours of marks with an end for every log |
| | **One mark per slot** | Progress is rarer until it has caught up |

## Why the progress is right

Let the round start after the true time T. The clock's error bound is subtracted from T.

1. An acknowledged append or truncation is on a quorum, so the greatest position in any later quorum includes it.
2. The positions are listed after the segments were read. If every voter of a quorum lists the log, and the greatest position is that of the known committed entry, no later entry had committed.
   The segment was therefore open during its read, which needs no tombstone generation, and it bounds the log.
3. A voter omits a committed deletion. A first draft merged the listings, in which a lagging voter then hid the deletion. So a log counts as unchanged only if all those voters list it.
4. Any other log, a new one included, gets an exact query. So does one whose greatest position is not committed and does not arrive, as after its writer's crash.

The progress follows once the stream has passed each of those ends. It cannot bound later timestamps, because a stalled writer can commit an old one. A log that is created and deleted
between two rounds without a record for this instance is left to the watch.

## Checks

`ChangeOracle` compares each change and each progress with the writers' acknowledgements in true time, also while the instances' clocks jump.

| Mutation | Failing random seeds, of 12 | Failing scripted runs, of 20 |
|---|---|---|
| The progress does not wait for a log's end | 3 | 2 |
| A round ignores changed and new logs | 11 | 4 |
| An open records no creation | 2 | 4 |

## Limits

The events of a slot's deleted logs enter the buffer as they are listed, even when it is full. One partition without a quorum delays the progress of all slots of an instance.
