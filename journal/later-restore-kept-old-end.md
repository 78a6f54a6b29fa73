# A later restore kept the old end of a deleted log

Topic: recovery. Date: 2027-01-10. Result: A restore refuses a log that the target has deleted at another sequence.

Found by an independent tester of 0.4.0 (a model): find 9 of the backup tests of 0.4.0, `later-restore-keeps-old-end-of-deleted-log`. A lead of those tests has the same cause.

## How it showed

After restores to T1 and then T2, a log that was created and deleted in between reused sequence 0. If it was only truncated, the second restore failed midway.

## Cause

The first restore leaves such a log as deleted at 0, to fence its tokens. The second checked only its reservation.

## Fix

It compares the end before any change. A log cannot skip sequences, so the remedy is a new cluster, as for any log that was truncated beyond its end at T1.

## Test

`RestorerTest.refusesALogThatWasCreatedAndEmptiedAfterAnEarlierRestore`. The script now exits with 0.
