# A reserve that shares blocks with a copy

2027-01-09. A known limit, written down in [the full volume](full-volume-and-damaged-files.md). Open; no complete fix exists.

## How it shows

After a reflink copy or a snapshot of the data directory, each overwrite needs new blocks. If the volume then fills, a write inside the reserve fails. The node acknowledges nothing more, and restarts until there is space. No record is lost.

## Why no fix can work

The candidate was to unshare the files that the node writes next, with `FALLOC_FL_UNSHARE_RANGE`. It was tried on an XFS volume of 320 MiB, with files of 8 MiB and `cp --reflink=always`:

| Free space at the copy | Unshare | Write on the full volume to the unshared file | To another written file | To an allocated file that was never written |
|---|---|---|---|---|
| Most of the volume | Succeeds | Succeeds | `ENOSPC` | Succeeds |
| 1 MiB | `ENOSPC` | `ENOSPC` | `ENOSPC` | Succeeds |

A copy succeeds on a nearly full volume, and nothing notifies the node of it. No block that was ever written can then be overwritten, and deleting its file frees nothing.
Only blocks that were never written remain, and the next copy takes those that the node has written since. So no design can keep sealing and truncating within a fixed space.

Unsharing would help only on XFS, and only if the volume fills later. It also fails on a full volume for a file that shares nothing, so the pool would need `FIEMAP` to decide which released files to reuse.
No call reveals a thin volume's snapshot. That partial mechanism was not built: the bug costs only availability, and ends when the copy is deleted.

## Test

`NoSpaceTest.worksWithinItsReserveAfterAReflinkCopy` is expected to fail. It models shared blocks as holes.
