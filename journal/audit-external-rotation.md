# Audit entries were lost after an external rotation

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

After the newest file was renamed, created again and compressed, a deletion appeared in no file, and both audit metrics were 0.

## Cause

`RotatingFile` reopened its file only if the path did not exist. It wrote to the unlinked file, and synced the new one.

## Fix

It compares the path's file key with that of its open file, before and after each write. A write during which another process replaced the file counts as failed, and is repeated.

## Test

`AuditLogTest.writesToTheFileThatReplacesItsOwn`.

## Cost

One more `stat` per batch, on the audit thread. A repeated write can duplicate lines.
