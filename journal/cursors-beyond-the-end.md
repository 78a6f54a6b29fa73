# A consumer skipped the records that replaced lost ones

2027-01-09. Left open by a developer (a model) in [cursors-after-a-fork](cursors-after-a-fork.md).

## How it showed

A consumer committed sequence 2. A false statement to `trust-disks` then lost the record at sequence 1, and the next writer appended another there. The consumer never received it, and reported no error.
A running instance that had read the lost record skipped it too, even without a commit.

## Cause

Nothing compared a consumer's position with the end that an open settles.

## Fix (R26)

The grants of an open already carry the log's cursors. If one exceeds the settled end, the opener asks a quorum of those voters to give that consumer a new id, as after a fork. It returns its writer only afterwards,
so no record can hide the difference. If it dies first, the next opener finds the same end. Other consumers keep their cursors, and so do all after a true statement.

A running instance fails with the cause when an entry of a later epoch starts at or below a record that it has delivered.

**No false reset.** The opener acts only after its entry has committed, and it had the grants before it sent that entry. A later epoch that had committed a record by then would have fenced the entry.
So the cursors count only records of earlier epochs, and R3 puts the settled end after all of them. One replica cannot prove this, because the seal or the entry may reach it late.

## What it does not cover

The operator has broken the premise of every guarantee, so this is a defence, not a promise.

Three cases were reproduced, and their tests in `GivenUpDiskTest` are expected to fail:

| Case | Test |
|---|---|
| A writer or a majority of voters of 0.3.0 resets nothing | `consumerReceivesTheReplacementOfAWriterThatResetsNothing` |
| A commit is stored only after the open. The instance that sent it fails if it still runs | `commitAfterTheNextOpenSkipsNoReplacement` |
| A commit is only on a voter that did not grant the open | `cursorOfAVoterThatMissedTheNextOpenSkipsNoReplacement` |

An epoch that is granted twice has [its own entry](consumer-in-repeated-epoch.md).

**Attempt.** A prototype reset all consumers at every `trust-disks` that changes a partition. All three tests passed, and `trueStatementKeepsTheCursors` failed. It would break CONSUMER for operators who keep the premise, so it was discarded.

**No later check can work with these cursors.** Once the replacement is appended, the stored state equals that of a history in which nothing was lost and the consumer committed the replacement. There the cursor must hold.
An epoch in the request would not suffice, because one lagging voter accepts it and repair spreads the maximum. An epoch in each stored cursor would, but needs a new replica format, and consumers and nodes of 0.3.0 have none. [Tags](cursor-epoch-tags.md) later added it from feature level 5 on.

## Tests

`GivenUpDiskTest.consumerReceivesTheRecordThatReplacesALostOne` and `runningConsumerFailsInsteadOfSkippingTheReplacement`.

## Cost

A new message, which 0.3.0 refuses. Such an open needs ZooKeeper, and the consumer receives all its stored records again. Nodes [verify the request](unverified-consumer-reset.md). Other opens send nothing more.
