# An export trusted any majority of directories

**Found by** two independent testers (models), operator part and known bugs part.

## How it showed

`node export` exited with 0 and lacked 50 to 100 of 200 acknowledged records. It had been given the directory of a node that was down during the last appends, and one that was an older copy or had lost its journal's end.

## Cause

It counted a majority of members. That proves completeness only if every directory is current, and a disk proves nothing about its own age (R20).

## Fix

The export applies R21 as after a restart of every node, with the nodes' own code: each quorum of the commit set needs all its directories.

The first version counted a directory that is given, but damaged, as the faulty minority, as a join does. A second independent tester (a model) combined it with an older copy, and got exit code 0 with 100 of 200 records.
The export promises more than a join, so such a directory now counts as missing.

Counting a majority of the commit set would have passed both testers' cases, but not a copy that was taken before the controller noticed the other node's failure.

## Cost

Two intact directories of three now give exit code 1, with the same records and the name of the third node. They cannot prove more.

## No fix exists for older copies of all directories

Copies of all directories from time T are, byte for byte, the directories of a cluster that stopped at T. The export reads nothing else, so it must answer both alike, and for the second, 0 is right.
`reportsThatAllDirectoriesAreOlderCopies` is expected to fail.

## Test

`CrashedClusterExportTest.reportsThatAMajorityMayIncludeAnOlderCopy` and `reportsThatADamagedDirectoryMayHaveHeldWhatAnOlderCopyLacks` fail without the fix. `ExportIT` now expects the message to name both missing nodes, and exit code 1 with a damaged directory.
