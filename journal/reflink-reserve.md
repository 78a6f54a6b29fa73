# A reserve that shares blocks with a copy

2027-01-09. A known limit, written down in [the full volume](full-volume-and-damaged-files.md). Open; no fix was built.

## How it shows

After a reflink copy or a snapshot of the data directory, each overwrite needs new blocks. If the volume then fills, a write inside the reserve fails. The node acknowledges nothing more, and restarts until there is space. No record is lost.

## Why it is open

If the copy is made while the volume is full, no block of the directory can be written, so no complete fix exists. A partial one would unshare the reserve, the manifests and each reused file while there is still space.
`FALLOC_FL_UNSHARE_RANGE` does that on XFS only, and a full XFS volume refuses it for shared and unshared files alike, so it also needs `FIEMAP`. No call reveals a thin volume's snapshot.

## Test

`NoSpaceTest.worksWithinItsReserveAfterAReflinkCopy` is expected to fail. It models shared blocks as holes.
