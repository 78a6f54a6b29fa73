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

### A second attempt at KI-420

It is still open, because each fix that I found gives up another promise.

**The client cannot find the time.** Suppose that its comparison takes 5 s. A correct clock with a slow request, and a clock that is 5 s behind with a slow response, yield the same readings and the same response. The true times differ by 5 s, so no timestamp is within 1.6 s of both.
The client must either append with an error beyond the bound, or wait.

| Option | Result |
|---|---|
| Date an effect at the latest possible time, in `raiseTimestamp` | Not built. It keeps causes, but dates the records of a correct clock seconds ahead. A cursor sample counts 1.6 s after it was read, so a restore could have a consumer's cursor without its output. That needs one fault instead of two |
| Confirm the clock only with an interval of at most 2.2 s | Tried as three lines in `ClockQuery.evaluateSamples`. `heldAppendCommitsWhileAZoneIsDownAndAnotherHasAWrongClock` and `oneWrongClockAndAStalledVoterFailNoOpen` fail: one wrong node clock stops writers while a zone is down |
| The same, only if a slow round trip has widened the interval | Tried. The clock scenarios pass, but it still allows an error of 2.7 s. The bound of 1.6 s needs a round trip below 1.1 s, so a client on a slower path would never commit although it reaches a majority |

**The backup cannot find the writer.** A record does not state its error bound, so the watermark must assume the worst for all writers, which is the first row of the earlier table.

A fix that keeps both promises needs each append to carry its writer's error bound to the backup, so that the watermark waits only while such a writer exists. That changes the formats of appends, records and uploads, and was not built.
