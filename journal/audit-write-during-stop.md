# A stop did not repeat a failed audit write

2027-01-10. Found by a developer (a model), when the tests ran on two cores of a busy machine.

## How it showed

`AuditLogTest.createsAFileAgainThatWasMovedAway` failed once, because no file had `node_stop`.

## Cause

The test moved the file while its first line was being synced. [That counts as a failed write](audit-external-rotation.md). A stopping writer gave up at its first failure, so it dropped the queued entries, although a repetition would have succeeded. It did log the loss.

## Fix

A stop repeats a failed write once.

## Tests

`AuditLogTest.repeatsAWriteThatFailsDuringTheStop`.

The failing test was also wrong: after a move during the write, the repeated `node_start` is correct. It now accepts that line, and `repeatsNoLineAfterAMoveBetweenWrites` has its exact assertion without the race.
