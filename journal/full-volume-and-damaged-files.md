# Starting on a full volume and on damaged files

2027-01-08

## Full volume

Release 0.2.0 assumed that only the creation of a file needs space. Two other operations do, and each ended the node at every start.

- **A rename** adds the new name before it removes the old one, so the directory may need a block. Only unused files are renamed, so a failed
  rename now deletes its source, which frees a directory entry and a whole file. If the rename failed for another reason, the deletion fails
  too and the node stops as before. Files with fixed names and a stored mapping would need no rename, but would be a new format and a new thing to lose.
- **A write to a sparse file.** Release 0.1.0 created sparse files, and `cp` makes them. The pool counted them as allocated, and then gave the
  remaining space to its reserve. A start now allocates every file that it may write, the current ones first, and deletes unused files that do not fit.
  Allocating at the moment of reuse was rejected, because the reserve would remain fictitious until it is needed.

If no unused file is left and the current files still do not fit, no write is possible. The start then names the bytes to free.
Files that share blocks with a reflink copy or a snapshot still need space for each overwrite; that is not handled.

## Damaged files

| Content | 0.2.0 | Now |
|---|---|---|
| A file whose size is no multiple of 4 KiB | Refused to start: the read after the short one was unaligned, which counted as an I/O error | The read ends with the requested bytes |
| An invalid entry under a valid checksum | Refused to start | A gap: state is lost, and the node rejoins |
| One manifest of another directory | Refused to start | Replaced, if both metadata copies agree with the other |

A read error in the replayed files still refuses the start. It may be transient and hit all zones at once, and lost state cannot be undone without an operator.

## Mounts without syncs

The check for volatile storage knew only types and devices, so a node voted on overlayfs mounted `volatile`, where a sync does nothing.
It now reads the mount table, refuses the options that omit a sync or a flush, and follows an overlay to its upper directory where that is visible.
`nobarrier` is safe on a device with a protected cache, but such a device ignores flushes anyway, so removing the option costs nothing there.
