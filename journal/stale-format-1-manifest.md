# A stale manifest of format 1 hid replicas

2027-01-09. Known from [the simulator's bugs](simulator-bugs-0.3.md), and shown on real processes by an independent tester (a model), known bugs part.

## How it showed

A directory of 0.1.0 had one manifest copy from a discarded history. After the upgrade the node had no replicas and reported no lost state, and an export exited with 0 without the records.

## Cause

The copy with the higher checkpoint was selected, and the replay started after the real snapshots. Format 1 has no completion entry, so its checkpoints were exempt from the check for that.

## Fix

If the copies differ and the replay has batches of format 1, the journal is also replayed from the lower checkpoint. If that finds a log that the first replay lacks, the lower copy is used;
if it also has a gap, state is lost. Always using the lower copy was rejected: an old copy of the directory's own history would then lose relocated records.

A checkpoint of format 1 also counts as missing if no batch has its disk mark, or if a log has entries but no snapshot. That detects two stale copies, unless the mark matches by chance and
every hidden log is idle.

## Test

`MigrationTest.keepsAllLogsIfOneFormat1ManifestComesFromADiscardedHistory` and `losesStateIfBothFormat1ManifestsComeFromADiscardedHistory`.

## Cost

A second replay, only while the manifests of a format 1 directory differ.
