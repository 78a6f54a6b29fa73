# A raised capacity passed the descriptor check

2027-01-09. Found by an independent tester (a model), storage part.

## How it showed

Nodes that were formatted with 64 MiB started with 1 GiB under `ulimit -n 1024`. At 433 MiB all three failed with `Too many open files`.

## Cause

Formatting fixes the file size, but the budget divided the capacity by the default file size of the new capacity. It also ignored the files of a directory above a lowered capacity.

## Fix

The budget counts the files at the manifest's size, for the capacity or the directory's size, whichever is greater. A limit that is too low refuses the start, and the limit of incoming connections follows from the same count.

## Test

`DataDirectoryTest.countsTheFilesOfARaisedCapacityAtTheirFormattedSize`, and `ProcessBudgetTest`.

## Cost

A node whose capacity was raised may need a higher `ulimit -n` to start. The error names it.
