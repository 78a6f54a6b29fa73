# The first upgraded node locked the others out of ZooKeeper

Topic: operations. Date: 2027-01-10. Result: Open znodes get their ACL only when no node has last started with release 0.3.

Found by an independent tester of 0.4.0 (a model): find 8 of the operator tests of 0.4.0, `upgrade-with-new-secret-never-healthy`.

## How it showed

The changelog's upgrade adds `zookeeper.secretFile`. After the first zone, health reported `ZOOKEEPER_UNAVAILABLE` for the others, which forbids taking the next zone down.

## Cause

The first node with the secret applied the ACL, and the running nodes had started without it.

## Fix

While the root is open and the cluster state lists a node of 0.3, a node authenticates but changes no ACL. It checks again every 5 s, and health warns meanwhile. A protected tree is never opened. The cost is that the znodes stay as open as they were until the last such node is upgraded or removed.

## Test

`ZooKeeperMetadataStoreTest.defersTheFirstAclUntilNoNodeRunsAnEarlierRelease`. The script now exits with 0.
