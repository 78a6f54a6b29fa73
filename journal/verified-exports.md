# Verified exports, and one restore path

Topic: recovery. Date: 2027-01-10. Result: An import refuses every cut, changed or failed export before it changes anything, and restores consumers with their held records.

## Problem

Two independent reviews (by models) ran release 0.3.1 on real processes.

- Whether an export was complete showed only in its exit code. The first 60 of 100 lines imported with exit code 0, and the next append received sequence 60, which the source had acknowledged for another record. A file without its first lines, an empty one, one with a changed payload and the output of a failed export all imported too.
- An export had 64,524 records, of which 37,309 were truncated but held for a consumer. The import dropped those, and the consumer then continued without an error.
- A log was missing from the export if a recreated segment held a fenced writer's record.

## The file

| Option | Assessment |
|---|---|
| A second file with a digest | It is lost or goes stale, and does not pass through a pipe |
| A digest of the file's bytes | A transfer through Windows changes line ends or the encoding, and would look like damage. Earlier releases accepted such files |
| A digest of the decoded values | It ignores a damaged field name whose value is the default, and `sha256sum` cannot reproduce it |
| **A digest of each line, encoded again as compact JSON** (chosen) | It survives line ends, a byte order mark, UTF-16, indentation and arrays. For an untouched file it equals `head -n -1 \| sha256sum` |

Problems are lines before the trailer, not a field in it, so the digest covers them. The new lines nest their fields under their type, so `select(.log)` yields exactly the lines of 0.3.
A file without a trailer and a failed export need different flags, because they are different statements. No flag accepts a wrong trailer: an operator who edits a file removes it.
The digest detects accidents. It is no signature.

Of 52 generated variants of an export, 14 imported with the same result and none with another. The others changed a value or were no JSON, except one with reordered fields, which is refused as changed.
Sorting the fields for the digest would accept it, but `sha256sum` would no longer agree.

**Reading once.** The old import read its file twice, so it refused pipes, and could not notice a change between the passes. It now copies the selected records to an unlinked temporary file while it verifies them.
That is one path for files and pipes, and gives random access to each log. It costs temporary space of about three quarters of the file. Seeking in the JSON instead needs byte offsets, which the parser has only for UTF-8 in a regular file.

## The restore

`Restorer` takes a `RestoreSource`, so that a backup in object storage can use it too. It compares all existing logs first; the old import stopped halfway at the first that differed.

| Order | Assessment |
|---|---|
| Import only the records from the least cursor on | It needs the cursors, which files of 0.3 lack. Importing all truncated records lets a consumer that is registered beforehand receive them, and the nodes release the rest |
| Register consumers, import and truncate each log, then commit the cursors | A consumer that was current holds everything meanwhile, so `consumers.maxHeldShare` could expire it |
| Commit the cursors, then open each log again to truncate it | The second open uses another epoch, which can be the application's next token |
| **Import, keep the writers open, register and commit, then truncate** (chosen) | One open per log, and no record is held longer than in the source |

A cursor beyond the restored end is lowered to it, because the consumer would otherwise skip the records that replace the missing ones. The restoring principal opens each consumer to commit for it, and then assigns it to its owner.
At first it assumed that an assigned consumer needs no further commit. An independent tester (a model) imported two prefixes of one export with TLS, and the second import was refused at every repetition, after it had appended its records. It now assigns such a consumer to itself first.
An existing log must still hold the records that a consumer needs. That check at first skipped consumers that the cluster has. So after an import of a 0.3 file and a start of the consumer, an import of a new export reported
its truncated records as restored, and the consumer skipped them. The check now uses the sequence at which that consumer would resume.
A consumer that had expired is registered as expired; otherwise its next open would succeed and skip records silently.

## The recreated segment

The export now prints that log by its latest entry, and the surplus records with a null sequence. It still exits with 1. On these disks the fenced record equals an acknowledged record of a history that the cluster has lost, and
only a flag in every commit position could separate the two. My first version handled only a segment that the entry no longer lists, as the design said. The existing scenario still printed nothing: its successor crashes before it drops the segment, so the entry lists it as closed and empty.

## What stays undetectable

Older copies of all directories equal a cluster that stopped then. The header states the last record's time, and the import prints it. File times were rejected, because a copy changes them.
Comparing the directories with their disk marks would detect the case while ZooKeeper survives; it is not built.

## Checked

A cluster of the real 0.3.1 with TLS had 5,000 logs of 20 records of 1 KB, truncated at 0 to 20, and a consumer of another principal with cursors at 0 to 12. This release exported it (118 MB). An import was killed after 12 s and repeated from a pipe.
The consumer then received exactly its 70,020 uncommitted records, 26,657 of them truncated, under its own certificate. The import took 21 s with 18 s of CPU time, on a machine with a load of about 200, so that is no measure of its speed.

`ExportFileTest` refuses every prefix and suffix of a fixture, and a changed bit in each of its bytes. `RestorerTest` interrupts a restore at six points.
