# Each start on a full XFS volume deleted reserve files

2027-01-09. Found by an independent tester (a model), storage part.

## How it showed

Another program kept the volume full. Each restart deleted free files, and the ninth failed.

## Cause

A start calls `posix_fallocate` on every file that it may write. XFS first reserves the whole range, and so returns `ENOSPC` even for a file without holes. The start took the file for sparse, and deleted others to make space.

## Fix

A failed allocation counts only if `statx` shows fewer blocks than the file's size. Skipping the call for such files was rejected: their count includes the file system's own blocks, and could hide a small hole
that the call would fill. `SEEK_HOLE` cannot tell, because it reports allocated but unwritten ranges as holes.

## Test

`SpaceAllocatorTest`, with a model of that refusal. On a real XFS volume, 16 of 16 restarts kept the reserve.

## Cost

None.
