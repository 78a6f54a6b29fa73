Superseded in part by [export-coverage](export-coverage.md).

# An export that is complete or says what is missing

2027-01-08

## Problem

`node export` is the last resort after a disaster, so its exit code is all that an operator has. In release 0.2.0:

| Input | Result |
|---|---|
| One node of six | Exit 0 with 30 of 400 records. It checked only for gaps in the logs that it saw |
| All directories after a fork | Exit 0 with a mixture of both histories |
| A read-only mount, or a read error in an unused block | No record, because it opened the directory as a node does |

## Decision

**Coverage.** Every acknowledged record is known to a majority of zones, so the export is complete if each partition has the directories of
a majority of its members. The members come from the latest cluster state in the given directories. A directory does not count if its member is lost, if it has
lost state, if its last write may be unreadable, or if it precedes the node's last start. Records that these replicas know but do not store are reported by range,
up to the greatest position, because commit positions lag. The commit set would sometimes let one directory suffice, but only if its copy of the state is the latest,
which one directory cannot show.

**Agreement.** Cluster states that are not on one lineage refuse the whole export, and the error lists the directories of each history. A
rebuilt state descends from both histories, so each log is checked too: by the nodes' own conflict rules, by whether the latest entry keeps every
record that another replica knows as committed, and by comparing the bytes of all copies. The last reads every copy, which triples the
reads; it was preferred to trusting owner ids, which a truncation can remove.

**Damage** is a warning if other directories replace what it destroyed. Otherwise it shows up as missing coverage or missing records.

**Failing disks.** Offline commands open files for reading only, without `O_DIRECT`, and take a shared lock if the lock file exists. A block that keeps failing
reads as zeros, so the checksums decide whether it mattered. The exception is the journal's end, where zeros look like an earlier crash.

## Import

`log append` restarts at sequence 0, which breaks every offset that an application has stored. Appending and truncating padding records would need no
new code, but takes hours for a log at 10^9. Instead, the first entry of a new log may start at any sequence: it equals the entry that follows a deletion at that
sequence, which the protocol already handles. The client takes these sequences as a builder setting, which avoids a third `openWriter` through every layer and test double.
The export gained a line for each log without records, because a fully truncated log is common and would otherwise restart at 0.

## Checked

On real processes, with an ext4 image mounted read-only: 0.2.0 printed 0 of 40,000 records, and this version all. One directory of three gave exit 0 in 0.2.0 and gives 1 now.
`ReadErrorTest` makes each block unreadable in turn. Forks are covered by constructed stores in `RecordExporterTest`, not by real processes.

An export cannot detect that all given directories are older copies from one run of their nodes.
