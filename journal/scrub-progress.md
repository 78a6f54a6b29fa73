# Restarts could prevent the scrub

2027-01-09. A known limit, written down in [the evidence for intact files](verification-evidence.md).

## How it showed

A node that restarted more often than `storage.scrubInterval` never scrubbed. One that restarted during cycles began at a random record, so no number of starts guaranteed that a record was read.

## Cause

Neither the pause nor the position survived a restart.

## Fix

A cycle visits the logs in the order of their numbers, which a task sorts. Each checkpoint stores in the manifest the position that it started with, so the findings before that position are in the same checkpoint.
Checkpoints follow 2, 6, 14 and more seconds after a cycle starts or resumes. The elapsed pause is stored too, and each start adds a tenth of the interval, since an idle node writes nothing during the pause.
A wall clock would have been simpler, but may be wrong.

The position follows the manifest's fields, where 0.3.0 skips all bytes and writes zeros. It therefore needs no feature level.

Health still passes while damage has not been read. Only a read can find bit rot, so no check can exclude it.

## Test

`VerificationTest.scrubsANodeThatRestartsMoreOftenThanThePauseLasts` and `continuesACycleAfterEachRestart`.

## Cost

A number of checkpoints per cycle that is logarithmic in its duration. An interrupted cycle continues right after the start, beside the node's repair. A run of less than 2 s makes no progress.
