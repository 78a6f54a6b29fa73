# A partition's first joins need every member

2027-01-09

Recorded as a limit in [standbys](standbys.md#not-covered), and shown on real processes by an independent tester (a model), part on known bugs.

**How it showed.** ZooKeeper and a1 were copied after `node format`. a1 and b1 started and acknowledged sequence 0. Both copies were restored, a1 and c1 started, and acknowledged sequence 0 again.

**Cause.** A new partition had an empty commit set, and needed no witness until a quorum had joined, so that any two zones could start a cluster.

**No rule can keep that.** After the restore, a1, c1 and ZooKeeper are in exactly the state of a new cluster whose zone b is late. If any two zones may start, they do.

**Fix.** The first start of any node installs all members as each partition's commit set. A new cluster then follows the rule for a restart of the whole cluster: the first joins read every member. This is part of the start,
not of `cluster init`, so it also protects a state that 0.3.0 has initialized.

**Tests.** `FirstJoinTest`. The simulator has lost its second constraint on faults, and combines backups from before the first joins with lost disks.

**Cost.** A partition of a new cluster waits until each of its first members has started once. Health reports `SOURCE_MISSING` meanwhile, and `cluster trust-disks` starts it without a node. The append path is unchanged.

**Rejected.** A fixed first quorum, such as the first two zones, is safe too. But it helps only if the last zone is the late one, and that zone would always wait for a controller's proposal.
