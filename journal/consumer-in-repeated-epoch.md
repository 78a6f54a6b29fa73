# A running consumer skipped records of an epoch that was granted twice

2027-01-09. Left open by a developer (a model) in [cursors-beyond-the-end](cursors-beyond-the-end.md).

**How it showed.** After a false statement to `trust-disks`, the metadata log lost the entry of the epoch whose record an instance had read. The next writer received that epoch again. After one more takeover, the instance continued beyond the replacing record without an error.

**Cause.** It recognized a loss only by a later epoch at a delivered sequence.

**Fix (R26).** It also fails if an entry lists another opener for its last record's epoch, or any other epoch's range with that sequence. An epoch has one opener and ranges are final, so neither occurs without a loss.

**Test.** `GivenUpDiskTest.runningConsumerFailsAtTheOpenAfterARepeatedEpoch`.

**The stall.** Until it received an entry beyond the lost ones, the instance still stayed subscribed to the lost segment, and received neither records nor the error. The next entry reuses the lost one's position, so no node pushed it.

**Its fix.** `GivenUpDiskWatcher` ends a consumer's tails when the cluster state shows that an operator has given up a disk, and the consumer starts new ones. Their first query follows the loss. The instance fails if that query returns an epoch
below that of its last record, or another opener. Otherwise it continues, as it does after a true statement, or after the loss of an open without records.

**Tests.** `runningConsumerFailsInARepeatedEpoch`, `runningConsumerFailsInAnEarlierEpoch` and `runningConsumerContinuesAfterALostOpenWithoutRecords` fail without it. `runningConsumerContinuesAfterATrueStatement` and `GivenUpDiskWatcherTest` cover its other cases.

**Cost.** After a `trust-disks`, or a rebuild that gives up a disk, each running instance queries its logs again.

**Failed attempt.** A query that starts after a delivery must return that record's epoch or a later one. That check never ran, because a tail resubscribes after a node's restart without a query. It was removed.
A query at each resubscription would add one per tailed log to every node failure, and could still precede the loss.

## Tails and standbys

**How it showed.** A developer (a model) suspected from the code that `tailRecords` had the same stall, and another reproduced it. A standby also completed its takeover with the lost record in its state.

**Cause.** The watcher restarted only the streams of consumers, and only they had the checks.

**Fix.** Any other tail now discards its view and subscriptions, and queries the log again. From then on it applies the consumer's checks, which moved to `LostRecordDetector`, and fails with `ClosedException`. A standby fails with its tail.

**Tests.** `tailFailsAfterALostEpoch`, `standbyFailsAfterALostEpoch` and `tailContinuesAfterALostOpenWithoutRecords` fail without it. `tailContinuesAfterATrueStatement` covers the other case.

**Cost.** One query per tail after a disk is given up, during which it delivers nothing. The checks start only once the client has received that cluster state.

## A takeover before the new query (open)

A developer (a model) suspected it from the code, and another reproduced it in the simulator. If the tail's new query is delayed, the standby's open completes and stops the tail, and the state keeps the lost record.
`standbyFailsIfItsOpenPrecedesItsNewQuery` is expected to fail. A takeover without the new cluster state was not reproduced: in that scenario its open timed out.

**Attempt.** After its open, the standby read its last record again, and compared the epoch and timestamp. That passed the test and `HandoverScenarioTest`, but was not merged.
It adds a query and a read to every takeover after the old owner is fenced, so their timeout or a concurrent truncation would fail a healthy takeover. It also cannot check a truncated record.
Passing the open's entry to `LostRecordDetector` would need no request. That was not tried: the standby sees only the public `LogWriter`, and its tail's failure must precede the open's result on a callback executor.

An independent tester (a model), client part, also showed the standby's open case on real processes: 44 to 848 of 3,000 standbys that resumed from a pause, whose queries waited for permits.
Comparing the last record's epoch and opener with the entry of the standby's own open needs no further request, and was not tried.
