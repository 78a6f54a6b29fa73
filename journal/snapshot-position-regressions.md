# What the position in a snapshot log broke

Topic: ownership. Date: 2027-01-10. Result: Both flaws come from staying readable for 0.4.0, and are open as KI-438 until feature level 7.

Found by an independent tester of this round's fixes (a model): `position-padding-exhausts-snapshot-quota` and `old-member-cannot-truncate-after-new-snapshot`.

Release 0.4.0 takes every short record for a complete message, so a position must never be a log's last record. It was therefore in a batch with a snapshot of one chunk, and padded to a whole chunk before a longer one.

**The padding** doubled states of 263,000 bytes, which then exceeded a quota that sufficed for 0.4.0. I put snapshots of up to seven chunks in the batch, in commit 11859bae, and reverted it.
A read ends with a whole batch, so the loader of 0.4.0 would add the last chunk twice and fail. Test: `positionAddsAtMostASixthToALargeSnapshot` in `LogSnapshotStoreTest`, an expected failure.

**The batch** has its own flaw. If a member of 0.4.0 saves at the same end, it truncates the snapshot log at the first chunk, inside the batch, and fails until its log gets another record.
Padding every position avoids that, but costs 256 KiB for each log. The bug needs a rollback or a mixed group within 2 s of a save, and the old one served lost records, so the fix stays.
Feature level 7 will exclude those members, and can then have a plain position record. Test: `firstChunkIsATruncationPoint`, an expected failure.

Another design is untried, and would also cover the snapshots of 0.4.0 (KI-435): refuse a snapshot whose save precedes the open that wrote its last record. It needs no format, but depends on clocks and on how a restore dates its opens.
