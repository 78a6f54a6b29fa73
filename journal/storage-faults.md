Superseded in part by [verification-evidence](verification-evidence.md): the checkpoint, not a separate file, says which files are verified.

# Read errors, old batches and missing files

## Problem

The disk interface left the destination of a failed read unchanged, "so the caller's checksum reports it as damage".
That sentence lost acknowledged records in three ways, and 250,000 seeds passed because `MemoryDisk` had the same contract.

- One start with EIO ended its replay early and wrote from there. The next start found the abandoned batches behind the
  new ones, and applied them under log numbers that had been assigned again.
- One failed read discarded intact records for good.
- Nothing looked at old files until the scrub, so they could be deleted zone by zone while health passed. A running node
  kept acknowledging into unlinked files.

`ReadErrorTest`, `StaleBatchTest` and `MissingFileTest` were written first; 22 of their 25 cases failed on the old engine.

## A read error while running

| Option | Assessment |
|---|---|
| Stop the node | One bad sector in an old record stops it at every scrub |
| Discard after N attempts or T seconds | Any limit loses records when a shared volume service fails for longer, in all zones |
| Fail only the request | A bad sector is never repaired, and health passes with one copy fewer |
| **Count the range as missing, but keep it indexed** (chosen) | Repair and health need no new path. A checkpoint still holds the extents, and a background read clears the mark |

So "not stored" is no longer permanent, and no caller may conclude from it that a disk has lost data. The first
version overlooked two callers that did. The simulator found a join that dropped a committed tail, because its donor had
a transient error and the other copy was rolled back. Reading the rest found that a former member would release
unreadable records without a check. Both now use `StoredLog.findUnreadableIndex`. This costs availability: a permanent bad
sector under the only copy of an uncommitted tail, while another zone restarts, looks exactly like the unsafe case, and
waits for an operator. That happened in 1 of 400 seeds with only bad sectors, read errors and power losses;
see [unreadable-tails.md](unreadable-tails.md).

At a start, an error in the replayed files fails the start. Treating it as a gap would turn a transient error into a
lost member. The price is that a permanent bad sector there needs a disk replacement, so a file that has failed a read
is deleted instead of recycled: the scan for headers also reads prepared files.

## Batches of an earlier start

| Option | Assessment |
|---|---|
| Chain checksums only | Proves nothing after a gap, and the replay must continue after gaps to keep records |
| Require ascending incarnations | They come from ZooKeeper, which can be rolled back. Used as well, and alone for format 1 |
| Erase everything behind the end at each start | Up to four files of writes per start, and it destroys the evidence |
| A salt per start, listed in the manifest | The list is unbounded in a crash loop without checkpoints |
| **A local start count in the manifest and in each header, plus the chain** (chosen) | 8 bytes per batch and two manifest writes per start |

Two cases remained. The batches of a reported gap can reappear when a file is put back; the replay then runs again
without them. And if the entry that reported the gap is damaged too, log numbers could collide; after a gap they now
continue at the journal's end offset, which exceeds every number that the gap can have defined.

Seed 5020793 looked like a third case, but the oracle was wrong. A write failed, a lost-write fault hid its batch from the next start,
the same fault put the block back, and that start failed at its first write, before either manifest. The start after it replayed the batch.
That is a prefix of the writes, as after any crash, and the start in between cannot have told anyone otherwise: a node creates its services only
once its first batch is durable, which follows both manifests. The oracle had forgotten the unrecovered writes when the store was opened. It now
forgets them when the incarnation is durable, and checks what that relies on: no write and no reported state before then.
`InterruptedStartScenarioTest` has both sides.

## Missing and replaced files

A missing last file looked like the journal's end. Now the file of the next header exists before a batch is written,
which costs nothing because files are prepared ahead. A hole in the file numbers proves nothing, since files are
released in any order and a partly trimmed index node may span released ones. So a start descends into every node that
spans an absent file. Other content under the same name is found by a checksum of each file's last block in the checkpoint.
A mismatch verifies the file's records and does not discard the file, because one flipped bit must not cost 32 MiB.

Seed 6300067 found files without such a fingerprint. A checkpoint listed them while the batch before it was still being written, so that batch's
files were neither listed nor replayed. One had been replaced by an older copy, and health passed with a copy of some records missing. A checkpoint now
waits for the journal first. The test for it has a second case: a last block of zeros also matches a file that was never written, so the last nonzero
block is used. On a real file system the inode check below finds both, unless the volume itself loses the writes.

First `DataDirectory.open` in a new JVM, single runs on a busy shared 32-core VM with ext4:

| Directory | Before | After |
|---|---|---|
| Written by release 0.1 and killed at 30,000 records/s: 957 MB, 80,000 replicas, no released file | 1.8-1.9 s | 2.3 s |
| 40,000 logs that all have a node spanning released files | 0.6 s (replay only) | 1.5 s |
| The same with one file zeroed; deleted (32,742 records found) | not found | 2.5 s; 2.6 s |

The second row could be avoided by journaling the offset below which files were released. Not built.

While running, one `stat` per file and second compares inode, size and modification time. A removed, replaced or resized
file stops the node, so that the start is the only code that determines a loss. A changed time only triggers a
verification, because `touch` must not stop three zones. inotify was not tried: it needs a rescan after an overflow anyway.

## Files modified while the node is stopped

The checks above missed one changed payload byte in an old file of a stopped node. Repeated zone by zone, waiting for health each
time, that destroyed every copy of a record.

| Option | Assessment |
|---|---|
| Scrub everything after each start | A rolling restart would wait for hours per node |
| Record each file's modification time in the checkpoint | Changes the format, and `cp -p` and `touch` set that time |
| **Compare each inode's change time with the last completed check** (chosen) | One empty file holds the time. It advances only at a check that finds nothing, so an interrupted verification is repeated |

A start therefore also verifies the node's own last second of writes, and every file after a copy or `chown`. A directory of release
0.1 starts from its manifest's time. A clock that is set back during the change and forward again before the start hides it.

## Node metadata and migration

The node metadata has two preallocated files, written one after the other like the manifests. In the journal, 1 MB would
delay a group commit and be repeated in every checkpoint. Alternating between two slots halves the writes, but one
damaged slot would then return an older value silently.

The migration is the manifest write of the first start. It does not happen while opening, so a start that is refused
for a wrong node id or cluster leaves the directory in format 1. A three-node cluster of release 0.1, killed under load
with 40,000 logs, came up healthy, and 0.1 then refused its directory.

## Both manifests lost

In a `verify faults` run, two of three bit flips hit the two manifests, and the node refused to start, as release 0.1 does. Its advice was to format
the directory, which destroys intact records, and `node export` could not read them either.

| Option | Assessment |
|---|---|
| Start as an empty disk | Destroys what may be the last copies |
| Several copies inside each file | Covers bit flips, but not deleted or overwritten files |
| Replay the journal from its oldest file | Relocations are not journaled, so archived records would be dropped and their files released |
| **The metadata files hold an earlier manifest, and each checkpoint ends with an entry that describes it** (chosen) | One extra scan finds the last complete checkpoint, so every record is kept |

Only the last start record cannot be rebuilt. It decides which batches are superseded, so the node reports lost state and rejoins from its peers.
`LostManifestTest` covers flipped and deleted manifests with archived records, and a power loss at each step of the start that rewrites them.

## Wrong guesses

- Holding the first batch until the manifests are durable moved the first checkpoint to offset 0, which the reclaimer
  used for "no checkpoint". A test failed by 1%, which looked like seed noise. Over 24 seeds the peak footprint had
  grown from 2.8-3.0 MiB to 5.6-7.7 MiB.
- Compaction first skipped the rest of a log after an unreadable extent, which kept all later files of that log.
- The metadata files took small stores over their capacity until the space policy counted them.
