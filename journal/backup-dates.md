# Dates in a backup

Topic: recovery. Date: 2027-01-10. Result: Samples and changes carry their own confirmed times, and a restore searches each creation of a log by itself. A writer beyond its clock bound remains a known issue.

## The problem

Three finds showed that a stored date was not that of its event. A cursor took a buffered progress event's time, a deletion took a future record's timestamp, and searches assumed that timestamps never descend. They do after a deletion.

## Searching by time

| Option | Verdict |
|---|---|
| Only remove the last record's timestamp from a change's date | A deleted log is restored with too low an end |
| Select the version, and search from its truncation point | It misses the new creation's records in the 3 s before the deletion counts, and all of them in a backup of 0.4.0. A consumer's range can also start in deleted records from the future |
| Scan all runs | Its cost grows with the history |
| **A binary search on the greater of a tail's timestamp and its version's date, then a scan; deletions listed by their upload** | A deletion's date bounds its records, so that maximum ascends. Listing by upload also finds the deletions that 0.4.0 dated in the future |

If the deleted creation has records after the time and the next one has records before it, the restore applies the deletion early. It does not if the deleted records prove that the deletion came later: the next creation is then an import.

Seed 1276 of the simulation found a fault in my first version: retention dropped a deletion's version, but kept its records for a new consumer without a sample. The search then ended at a deleted record from the future. Those records now expire with their deletion (`ExpiredDeletionTest`).

A live log with future timestamps is restored from its truncation point without those records, or up to them if a consumer holds them.

Other changes that 0.4.0 dated in the future cannot be dated again, because no upload has an upper bound of its own time. The restore names each log with a change more than 10 minutes after its upload's watermark.

## Costs

A dropped or expired consumer stays in restores for up to two intervals longer.

## Writers beyond the clock bound

The watermark subtracts 1.6 s, but a client whose comparison of clocks was slow may be up to 10 s behind. Its cause and effect can then both be dated before the watermark, while only the effect's shard has been uploaded. `RestoreTimeTest` shows it, as KI-420.

| Option | Verdict |
|---|---|
| Subtract 11.5 s | Every restore loses 10 s more, against a promise of 3 to 4 s. Two wrong clocks have no bound at all |
| End the restore before the least timestamp of the last rounds | It needs no clock, but an import or a paused writer would move the restored time back without a limit. A record does not say which it is |
| Omit the records that arrived late | The cut would differ between shards, and would also affect times that are safe now |
| Refuse appends while the client's error exceeds the bound | The right place, but one slow zone would then stop writers. It belongs to the client |

None was built. A restore to a time that precedes the watermark by the clock's excess error is closed under causes, because late records count.
