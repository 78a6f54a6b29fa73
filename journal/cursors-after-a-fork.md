Superseded in part by [cursors-after-a-lossless-fork](cursors-after-a-lossless-fork.md): only a fork with a conflict resets the cursors.

# A consumer skipped new records after an accepted fork

2027-01-09. Found by an independent tester (a model), operator part.

## How it showed

A consumer committed sequence 20 in a history that the operator then gave up. In 145 of 300 logs the cursor survived while the log ended at 5. The consumer never received
the records that were later appended at 5 to 19, and reported no error.

## Cause

A cursor is a number, and joins and repair take its maximum across histories. A log's metadata and its segment are in different partitions, which can continue with different histories.

## Options

| Option | Assessment |
|---|---|
| Compare the cursor with the log's end when a consumer opens | It misses a log that has grown past the cursor again, and one whose surviving history was longer |
| Store an epoch with each cursor | Both histories grant the same epochs. It needs a new format, and does not reach an instance that has read further than it has committed |
| Expire the consumers | It releases the records that they hold |
| **Give every consumer a new id** (chosen) | Cursors are stored by id, so all of them become void in the write that gives up the history. Held records stay, and clients of 0.3.0 notice it |

## Fix (R26)

A rebuild that accepts a fork, and a `trust-disks` that resolves a `CONFLICT`, replace the ids of all consumers. A running instance fails, and the next open starts each log at its first
stored record. The cursors of 0.2.0 are not migrated after an accepted fork. An ordinary rebuild and the other uses of `trust-disks` keep the cursors, because they lose nothing if the operator's statement is true.

## Tests

`AcceptedForkTest.consumerReceivesRecordsBelowTheCursorOfALostHistory` and `resolvedConflictStopsARunningConsumer`.

A false statement about a missing node loses records without a fork. [The next open](cursors-beyond-the-end.md) detects that, because a reset at every `trust-disks` would break CONSUMER when the statement is true.

## Cost

After those two commands, consumers receive all stored records again, even if the histories turn out to have [lost nothing](cursors-after-a-lossless-fork.md).
