Superseded by [cursors-after-a-lossless-fork](cursors-after-a-lossless-fork.md), which deletes these comparisons.

# An archive that could not be read at once hid a conflict

2027-01-10. Known as a limit of [conflict-in-archives](conflict-in-archives.md), without a test. A developer (a model) reproduced each case in the simulator. All need a fault beyond the model.

## How it showed

A node replaced the entry of one history with that of another, which had archived the contradicting epochs. Health never reported `CONFLICT` if that archive was unavailable at the time, or if the node was already reading the archives of 64 logs.

## Cause

The comparison ran at most once, and the replaced entry was then gone.

## Fix (R22)

`ArchiveComparisonQueue` keeps a summary of the replaced entry: its epoch, last range and last archive. Every 2 s a voter compares it with its current entry, until the archives have been read. The current entry also covers an archive that a later one has absorbed.

This adds no contradiction. Ranges are final, the existing rule holds for entries of any age, and the summary marks the omitted epochs as forgotten. A partition's summaries are discarded when it stops, so a resolved conflict is not reported again.

## Tests

In `DeferredComparisonTest`, `unavailableArchiveDoesNotHideAConflict` (for a joiner and a voter) and `comparesMoreLogsThanItReadsAtOnce` fail without the fix. Both scenarios also run with one history.

## Cost

The summaries use at most 1 MiB and 96 bytes per replica, which is at least 1,000 summaries unless a faulty writer inflates them. An archive that no node stores is requested every 2 s, at maintenance priority, until the entry drops it or the node restarts.
A voter now decodes both entries for every skipped epoch, also beyond 64 logs. Appends of records pay nothing.

## Still open

Each case is an expected failure, the first three in `DeferredComparisonTest`.

**A restart, or an exhausted budget, before the archive is read.** The attempt made the join wait for the archive, so that the unreplaced entry was the durable evidence. An entry that names a nonexistent archive then blocked the join of the whole partition for good, which
`archiveThatNoNodeStoresBlocksNoJoin` shows. It was discarded. Summaries on disk would survive a restart, but need a new format and a budget too. They were not tried.

**The later history has forgotten the epochs.** No fix is possible. An entry of bounded size cannot confirm any of an unbounded number of ancestors, so some two pasts lead to the same entry, and the earlier entry belongs to only one of them.
A hash chain does not help, because its check needs the forgotten links.

**The earlier entry lists no range, and its last archive is deleted.** Its last epoch with records is then described nowhere. Within one history nodes must delete an absorbed archive (R15), whichever absent node still refers to it, so the absence proves nothing.
The reference still has the end sequence, which could reveal histories of different lengths but not of equal ones. That partial rule was not tried.

**An open segment after an accepted fork** (`AcceptedForkTest.unavailableArchiveDoesNotHideTheRecordsOfAnOpenSegment`). Only the join can compare its records, because nodes delete them afterwards. Without the archive it knows only the archive's end, and waiting is the attempt above.
