# Loosened bounds of two storage tests

2027-01-09. Found by reading the history of the tests.

## How it showed

When files were briefly released only at checkpoints, three bounds were loosened and one assertion was replaced. They stayed so after [prefix release](prefix-release.md) returned.

## Result

`JournalReleaseTest` passes with its bounds of 1.25 and 1.4 in place of 1.5 and 1.75. `CompactionScheduleTest` did not: the store wrote 1.17 bytes per journal byte, against the bound of 1.05.

## Cause

Passes that only keep headroom copied records that were about to be trimmed. The rule against that had been removed with the old mechanism.

## Fix

No pass starts for headroom while every log with records is short-lived by its trims. The garbage bound and the passes of a nearly full store apply as before.
Testing whether the journal's start had advanced was not enough, since nothing is released while the first window fills.

## Test

Those two, with their original bounds.

## Cost

Such a node uses more of its capacity before it compacts.
