# A deleted log's archived segments filled nodes while a given-up disk existed

2027-01-09. Found by the simulator (seed 1273 on df9a85de), as a failed progress check.

## How it showed

A node had been given up with `trust-disks` and stayed down. The only log was deleted and created again, but three nodes stayed full and refused its first append.
A full voter could not copy the deleted records that it lacked, so the given-up node could not be removed either.

## Cause

`deleteLog` sends no trims, and its owner deletes only the segments in the entry. The orphan collector deleted the archived ones as unlisted, without reading their released archive.
Since [segments-of-given-up-disks](segments-of-given-up-disks.md), unlisted segments with records stay while a given-up disk exists, so these stayed too.

## Fix

While such a disk or a kept copy exists, the collector also reads a released archive that spans a stored segment's epoch. A segment that the archive lists is deleted by the existing rule for
a listed, obsolete segment of a committed entry. Unlisted segments stay as before.

## Tests

`ArchivedSegmentReleaseTest.logDeletionRemovesArchivedSegments` fails without the fix. The seed passes with it.

## Cost and limits

One archive read per cycle of the collector for each such log, only while a given-up disk or a kept copy exists. The append path and the formats are unchanged.

## An open removed that proof

An open right after the deletion merged the archive without its released segments, or forgot it because its ranges had expired. The collector had not read it yet, so the segments stayed.

- An archive now keeps every segment that has had records, released or not, until the archive is forgotten. That adds at most those segments to archives that hold their epochs' ranges anyway.
- A deletion gives each archive with retained segments an expiry beyond the greatest retention. The next opener replaces that with a whole retention period, as it does for a wrong clock. A merge keeps the latest expiry.

`logDeletionRemovesSegmentsOfAnArchiveThatIsMergedAtOnce` and `logDeletionRemovesSegmentsOfAnArchiveThatHasExpired` fail without this. Trims from the deleting owner were rejected, because it can exit before it has read the archives.

Clients of 0.3.0 merge and delete as before. An outcome retention near 0 leaves the collector no time. Such segments stay like any leftover, until the disk is reconciled.

## Wrong guesses

The trace ends with refused appends of a draining segment, so the roll from a full partition was suspected first. The first test truncated the log, and passed without the fix.
