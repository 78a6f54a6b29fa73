# A torn ZooKeeper transaction stopped the restart after a power loss

**Found by** a developer (a model), who left it as a limit in [zookeeper-operation](zookeeper-operation.md). An independent tester (a model), known bugs part, showed it on real processes.

## How it showed

A node's start is a transaction of 33 KB. After a power loss, two of three servers lacked one inner page of it. Both exited at every start with "CRC check failed", so no node could vote.

## Cause

`TransactionLogRepair` handled only logs without any transaction. The earlier reasoning was that a torn transaction cannot be told from a damaged, acknowledged one.
That is true, but it does not matter: dropping an acknowledged transaction rolls one server back, and R23 tolerates a rollback of the whole ensemble.

## Fix

The start scans the two newest logs, which are all that one sync can cover. It cuts a log at its first invalid transaction, and keeps a copy as `torn-log.N`.
A log whose first sector is missing is treated likewise: its first transaction can be as large. A wrong header in a sector that has data still stops the start, because no power loss leaves that.

The first version also dropped the log after a torn one, to avoid a gap. An independent tester (a model) showed that this loses acknowledged writes: a server of 0.3.0 may have tolerated a partial transaction, restarted and
written that later log. It is now kept, as ZooKeeper keeps it after a partial transaction.

`FileTxnLog.truncate` was considered. It needs a valid transaction to end at, and its iterator throws the same exception for a wrong checksum as for a read error, which must drop nothing.

## Test

`TransactionLogRepairTest.dropsTransactionsFromTheOneThatLacksAPage` and `keepsTheLogThatFollowsATornOne`, which read the result with ZooKeeper's own iterator. Both fail without the fix.
