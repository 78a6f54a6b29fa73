# Nodes deleted the segments that only a given-up disk listed

2027-01-09. Known since [unique segment ids](unique-segment-ids.md) (K4). An independent tester (a model) wrote its script.

## How it showed

After a false statement to `trust-disks`, only the missing node had the latest metadata entries of some logs. Their segments were on other nodes, which deleted them after the logs' next opens.
The missing node's kept copy held the entries, but no directory held the acknowledged records.

## Cause

The orphan collector takes any committed entry as proof that an unlisted segment is a leftover (R15). That holds only if no later entry was lost.

## Options

| Option | Assessment |
|---|---|
| Every node copies its directory at each `trust-disks` | It turns a command that ends an outage into an outage |
| Keep a segment that the entry proves to be foreign | A busy log reuses and truncates the epoch within seconds, and the segment then looks like any leftover |
| **Keep unlisted segments with records while the operator has not reconciled the disk** (chosen) | Needs no new format, and no restart |

## Fix (R22)

The collector deletes an unlisted segment with records only if every given-up node has started again or was removed, and has answered that it holds no kept copy (`GivenUpDisks`). It also ignores an entry
from a voter that knows a later join than its own cluster state, which might not show the command yet.

That alone left 4 of the script's 42 lost records out of every export: a directory that also holds the log's newer entry skipped the unlisted segment. The export now prints one whose
committed records cannot be released records of that entry's history, by their count or their timestamps (`ForeignSegments`). It still skips one whose epoch was granted again and then truncated, if that was the
log's first epoch or has no timestamps.

## Tests

`GivenUpDiskTest.keepsAnUnlistedSegmentUntilTheKeptCopyIsRemoved`, and two tests of `RecordExporterTest`.

## Cost

Leftovers with records use space while health reports a given-up node or `HISTORY_KEPT`. They also wait for a node that is down, if it was ever given up or was added after `cluster init`.
Owners still delete their segments, and truncations still release space.

## A lead that was no bug

Repair applies a source's tombstone or trim index without asking whether it is a member. A lost or former member reports neither (`ReplicaReader.explainAbsence`).
