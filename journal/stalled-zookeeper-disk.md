# Health passed while the disk of ZooKeeper's leader was stalled

2027-01-09. Found by an independent tester (a model), membership part.

## How it showed

Health exited with 0. After the loss of another zone ZooKeeper committed nothing, and after a restart 0 of 40 logs were writable.

## Cause

A server counted if `mntr` named a role. A leader commits with its followers' acknowledgements, and does not resign over its own disk.

## Fix

Each `mntr` makes a server of `puffin zookeeper start` begin a durable write of one byte, and reports the age of the last completed one. A poll passes only once a write that started during it has completed.
The age of a pending transaction sync, which the tester proposed, would miss a stall of an idle ensemble.

Another distribution of ZooKeeper has no such gauge, so its disks need their own monitoring.

## Test

`ZooKeeperHealthIT.failsImmediatelyAfterAServersDiskStalls`.

## Cost

A poll takes at least two requests and up to as many syncs, instead of one request. The server's directory has a file `disk-probe`.
