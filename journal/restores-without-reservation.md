Superseded in part by [token-offset](token-offset.md).

# Restored logs that have no reservation

2027-01-09. Left open by a developer (a model) in [restored-epochs](restored-epochs.md). In each case `resolveAppend` can be wrong about an append of the source.

## A writer of 0.3.0 lowered the oldest resolvable epoch: fixed

**Cause.** When 0.3.0 forgets a range, it sets the oldest resolvable epoch to that range's successor, even if that is lower. After a truncation and 256 further ranges it forgot the import's, so the source's epochs resolved as absent until it forgot the next one.

**Fix (R13).** The open that ends a reservation removes all ranges, which are expired anyway. Every later range has a resolvable epoch, and 0.3.0 takes the maximum for archives.

**Test.** `RestoredOutcomeScenarioTest.firstOrdinaryOpenRemovesTheRangesOfExpiredEpochs`. The cause is from reading 0.3.0. With its real nodes and client, 300 takeovers kept the source's epochs expired both with and without the fix.
Without it they forgot no range, presumably because the import's had a retention of one day.

**Cost.** `log describe` then omits the openings of the import and of earlier epochs.

**Limit.** That open needs this release, which is the manual's `log recover`. Without it, 0.3.0 itself writes in the source's epochs and later forgets them, and no entry can prevent that.

## A log that the file omits: open

The export of 0.3.0 omits deleted logs. This release exports them, also from directories of 0.3.0, so the case needs an old file whose directories are gone, or an incomplete or filtered one.

**No fix keeps the other promises.** A source that had the log and one that never had it give the same file, so the target must treat all new names alike, for as long as it exists. The log's end is not in the file, so its sequences cannot continue.
Any small epoch may be the source's. The first epoch of every new log must therefore be resolvable and small, which is the bug; or expired, which breaks P4 for logs that are really new; or very large.

**Attempt.** A prototype gave every new log the very large epoch, which is what a flag for restored clusters would do. `logThatTheExportOmitsExpiresTheSourceEpochs` passed, and `logCreatedAfterARestoreAcceptsASmallToken` failed:
a new log that `log recover` or any open without a token creates would refuse the application's tokens for good, even after a deletion. One import would impose that on a whole cluster, and clients of 0.3.0 would ignore the flag. It was discarded.

**Remedy.** An operator who knows the name adds its line with `deleted: true` to the file.

## A log that 0.3.0 imported, or an application without `setFirstSequences`: open

**No automatic fix exists.** Such a restore from sequence 0 sends the same requests as an application that migrates from another system with `importRecord`, or that only appends. That application is promised its outcomes,
so the cluster may not expire them. `restoreWithoutFirstSequencesExpiresTheSourceEpochs` is expected to fail. The Javadoc of `importRecord` now names the setting.

**Remedy.** Repeating the import now [reserves a complete log](import-onto-complete-log.md). For a log that has changed since, one open with `setFirstSequences` and `setLastSourceEpochs` does the same (`lastSourceEpochRepairsARestoreWithoutAReservation`).
