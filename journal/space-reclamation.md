Superseded in part by [full-volume-and-damaged-files](full-volume-and-damaged-files.md): the two cases under "What remains" are handled.

# Space reclamation

This replaces the choice of victims in [compaction.md](compaction.md).

## Problem

Release 0.1 had three faults, all reproduced on real processes.

- Full 4 GiB nodes on volumes 5% larger exceeded their capacity, exited with ENOSPC and could not restart. With more room, an idle
  full node rewrote 7.2 GB in three minutes. Each pass took at least one file, however little it freed.
- After the largest log of a full 5 GiB node was truncated, appends stayed blocked for 36 s. Passes took the oldest files, which
  were entirely live.
- Files were sparse, so any write could fail once another program had filled the volume.

`FullVolumeTest` covers these kinds. Seven of its first eight cases failed on the old code. The idle rewriting did **not** reproduce
in its 16 MiB stores with the old code, but that case later caught the same fault in the new code (see below).

## Finding the emptiest files

A trim only clips an index root, so it does not say which files lost bytes.

| Option | Result |
|---|---|
| Persistent live counts per file | Not built. Every trim would read the nodes that it drops, and the counts would have to match a checkpoint that has no barrier |
| A summary of chunks in each file | Not built. Files of format 1 have none, and moving a chunk needs its index path anyway |
| **Journal: spread each root extent evenly over its files** | Free with every checkpoint. A wrong estimate moves live records to the archive, which happens to a record only once |
| **Archive: read the index nodes** (`LivenessScan`) | Exact for whole chunks. It runs only when a pass is due and at least 1/64 of the archive is garbage of unknown location |

Estimates only select. A file is released after a relocation has followed every log's index through it and a later checkpoint is
complete. Nodes may then span released files, so a start verifies only the absent files that its checkpoint lists.

## Resuming at any size

Locating and moving takes time that grows with the data, so no compactor alone can resume within a second. Trimmed bytes now stop
counting at once, and appends use 1/24 of the capacity while the passes run. That headroom grows with the data too.

## A full volume

Every file is allocated with `posix_fallocate`, so only a creation can fail, and nothing depends on a file that does not exist yet.
Eight free files stay allocated. Three real 1.5 GiB nodes with 15,000 logs were filled on one ext4 volume: each directory stopped
at 1,451-1,459 MiB and wrote nothing further. Another program then filled the volume. All nodes restarted, a log was recovered and
read, 290 MB were truncated, and the next `puffin log append` finished in 0.6 s, its JVM's start included.

## What failed

| Attempt | Result |
|---|---|
| Refusing recovered tails at the compaction limit | Three simulator seeds could never open a log again, and so never truncate it. Now only the volume refuses them, at the price that they can exceed the capacity |
| Admitting them after 3 s of refusals | Two of the three seeds still failed. The client did not repeat a refused marker either; it does now |
| Refusing every new log at that limit | Three seeds with a handful of logs made no progress. The state of 1,024 replicas fits in any reserve |
| Requiring a pass to gain two checkpoints' size | On a full volume a pass may move only one file, so a store with large checkpoints stayed full |
| Dropping that requirement | A pass's own nodes and checkpoint justified the next pass: 9 GB in three idle minutes. Passes now stop after three without a net gain |
| A checkpoint that treats the whole archive as closed | It released a running task's output before the index referred to it. `CrashModelTest` found this in 1 of 100 seeds |
| Listing only files with a fingerprint | A truncated file had none, so its later deletion went unnoticed at a start. One simulator seed found it |

## What remains

- A rename can need a new directory block. On a volume without one free block, that would stop the node. It was not observed.
- A directory of release 0.1 has no reserve and sparse files, so it needs some free space for its first start.
