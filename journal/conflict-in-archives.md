Superseded by [cursors-after-a-lossless-fork](cursors-after-a-lossless-fork.md), except for the segment that was closed without a marker.

# Archives and takeovers hid a conflict

2027-01-09. Known as a limit (K10) since [conflict-after-empty-takeovers](conflict-after-empty-takeovers.md). A developer (a model) reproduced all three cases in the simulator.

## Archived epochs

**How it showed.** One history had 60 epochs with records, and had archived those of the other. After `--accept-fork` its entry replaced the other's, and health passed.

**Cause.** Ranges were compared only if both entries listed them.

**Fix (R22).** If one entry has archived the last epoch in which the earlier entry has records, a node reads the archives from that epoch on and compares the ranges (`ArchiveComparison`). Two entries that agree on an epoch's sequences and opening
share the history before it. Ranges are final, so this holds without an accepted fork too. A join or barrier does it before it replaces an entry (`ArchiveCheck`). A voter does it after it has skipped epochs.
A comparison that cannot run at once is [deferred](deferred-archive-comparisons.md).

**Tests.** `archivesDoNotHideAConflict` in `AcceptedForkTest` and `UnforkedConflictTest`.

**Cost.** A join decodes two entries once more per log whose epoch differs, and reads archives for a log that has archived what a source last knew. A voter decodes two entries if an open skips an epoch. Appends of records pay nothing.

## A segment that was closed without a marker

**How it showed.** An open that all three voters answer sends no marker (R9). A replica of another history then had a greater commit position in the same epoch, which the others adopted without a report.

**Fix.** If a peer's commit position exceeds the settled position of a sealed replica, the node asks a quorum of the metadata log, as for other contradictions of a segment. The partition stops if the segment is in use and was closed with fewer records.
A segment in use has never had a tombstone, so its commit positions are true.

**Test.** `UnforkedConflictTest.takeoverWithoutAMarkerDoesNotHideAConflict`.

## Still open: a segment that the later history has deleted

One history appended to an open segment. The other closed it as empty, or truncated it, and deleted it. No rebuild accepted a fork.

Compare a run with one history. Only node c receives the records, and is cut off. The others take the log over, delete the segment and forget its tombstone. Then c returns to the segment's partition and relays its tail, which commits (R15 makes that harmless).
It has not yet joined the metadata log's partition. In both runs c has the earlier entry and a committed segment, and the others have the later entry. No stored field says whether an owner or a relay proved a commit, and nodes of 0.3.0 would not set one.

The attempt ran `OpenSegmentCheck` in every join. It passed 250 random seeds, but stopped a healthy partition in that run, which `ConflictScenarioTest.committedRemainsOfADeletedSegmentAreNoConflict` scripts. It was discarded.

`UnforkedConflictTest.takeoverDoesNotHideTheRecordsOfAnOpenSegment` is the expected failure.
