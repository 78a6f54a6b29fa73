# A join behind an unreadable tail

## Problem

A bad sector under the only copy of an uncommitted tail blocked a restarted node's join of the whole partition. Health said only
`ZONE_VACANT`, and the simulated operator replaced the disk from knowledge that no real operator has. Without that step, 20 of 3,342 seeds failed
`PROGRESS` with `--faults BAD_SECTORS,TRANSIENT_READ_ERRORS,NODE_POWER_LOSS,ZONE_POWER_LOSS,CLUSTER_POWER_LOSS`.

## The wait cannot be removed

Node a has the tail and cannot read it, b has restarted without it, and c never had it. Two histories look the same to every node:

1. Only a received the tail, and its sector is bad. The tail must be dropped for the join to finish.
2. a and b acknowledged it, b's disk lost it unnoticed, and a's error is transient. Dropping it loses a commit.

Each has one faulty disk, so both are in the fault model. No timeout separates them. [waiting-cases](waiting-cases.md#an-unreadable-tail) extends this to every position with which b could join, and names the test that is expected to fail.

| Option | Assessment |
|---|---|
| Drop the tail if the other sources show that it was not committed | Existed: the join discards the donor if the others are sufficient. With b restarted, they never are |
| Join, but abstain from that one log | Needs a durable flag in every replica state, which joins, relays and recovery must propagate. The log still waits for an operator. A variant with the promise as the flag [was built, and made the wait permanent](waiting-cases.md#an-unreadable-tail) |
| Join at the donor's position without the records | b would acknowledge records that it lacks |
| **Read each record from any source that has it** (chosen) | Only sources at the donor's exact position were asked, each for the whole tail. A segment's index never has two records, so a shorter tail can supply the unreadable part |
| **Treat the rest as the case that already waits** (chosen) | An unreadable source is a missing source of one partition |

The operator's knowledge that separates the histories is that b's disk is current, which is the statement of `cluster trust-disks b`. Nodes now list
their affected partitions in health checks. `SOURCE_MISSING` names the disk and that command, which marks a's member lost in those partitions
only. Node a keeps its readable records and its other partitions, so no disk has to be copied. An unreadable page of deleted logs is handled alike.

Read errors count only where no unreachable node blocks the partition. Otherwise a disk with one bad sector could no longer be trusted instead of a destroyed one.

The simulated operator now parses the command from health's output, so a wait that health does not explain fails `PROGRESS`. 8,000 seeds of the selection above pass.

## A damaged tail and a slow source

In seed 6223700 an uncommitted record reached two of five zones, and both copies were damaged. A substitute started its merge as soon as the sources were
sufficient, but dropping the tail also needed the slowest one. The attempt discarded the donors and failed, and each retry saw the same order of responses.
Donors that report damage now count as lost for the rest of the attempt, which waits until its sources are sufficient on that assumption. The condition for a
finished merge is unchanged.
