# A commit beyond the end succeeded during an unfinished open

2027-01-09. Found by an independent tester (a model), who followed leads from code reading.

## How it showed

While a successor was paused in its open, a consumer committed sequence 1,000,000 of a log with 4,836 records. It then skipped all records.

## Cause

`ConsumerHandle.validateSequence` refused only if the end was exact. An unfinished open leaves it inexact, and every sequence was then accepted.

## Fix

The query waits until the end is exact or has reached the sequence, and only a sequence up to that end is accepted.

## Test

`ConsumerCursorScenarioTest.refusesACommitBeyondTheEndDuringAnUnfinishedOpen`.

## Cost

Such a commit waits for the open or for the nodes' recovery. Pages that the same instance has polled need no query.
