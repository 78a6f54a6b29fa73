Superseded in part by [standbys](standbys.md): the commit set now holds nodes, and a returning zone needs a witness.

# Restarts: the commit set and the barrier

## Problem

R21 said that a join which needs a restarted member reads "every reachable last voter", and a source counted as unreachable after
1 s. With records on a and b only, a restarted on a disk without them, b paused and c up, a joined from itself and c, and the
records were replaced. A flipped bit in the last batch was enough, because it looks like a torn write. So was a snapshot of a zone
with its ZooKeeper server, which rolls the disk mark back too. Health passed afterwards. The simulator had excluded these cases.

## Rule

A member is continuous while the process that joined still runs. The commit set holds the zones that may have been in a quorum
since the last barrier. Sources are sufficient if each quorum of the commit set has a continuous source or has been read
completely (`Membership.findUncoveredZones`). In a barrier every voter performs such a join without leaving. Then the commit set
becomes the voters.

## Safety argument

An operation is an append, seal or deletion that has reached a quorum. **Invariant:** for each operation, some quorum of the commit
set consists of members whose state includes it or whose disk is faulty. Fewer than a quorum of disks are faulty.

- A new operation's quorum consists of voters, and every voter is in the commit set.
- Sources answer only at the joiner's generation g or later, so by R17 no later response of theirs counts before g. An operation of
  an earlier membership has a quorum in the commit set. Either a continuous member of it was read, whose state is in memory and
  cannot be stale, or all were read and one of them is not faulty. The joiner thus holds the operation and can replace its predecessor.
- By the same step, each voter that has finished its part of a barrier at g holds every operation from before g. Operations at g have
  a quorum among those voters. Any change of a member raises g and discards an unfinished barrier.
- A join uses the commit set of its start. Pages read before a barrier's merge must not be judged by the smaller set.
- A voter in a barrier may take a position below its promise. It does not acknowledge it (R5), and reporting a greater position
  to a later opener is what a new voter always could. It stores the tail with the position, in one write.

| Case | Why it holds |
|---|---|
| Substitution | The substitute is a joiner with no source of its own. The member that it replaces is an ordinary source |
| Five and seven zones | The rule enumerates quorums, so the set shrinks in steps, down to one quorum |
| Clone | Its start ends the member's continuity. Any quorum that includes the original has a real member that was read, and so has left the old generation |
| One ZooKeeper server rolled back, electing with a stale one | The restarted node marks itself restarted in that history too, so it waits for b. A source also refuses a joiner that expects another member state |
| Damaged tail | The source itself reports it, so it is one of the faulty minority. Its tail is dropped if the others suffice. A timeout never drops a tail |

No protocol can detect that ZooKeeper and every member of an earlier, reduced commit set are all back at that earlier time: it
equals a restart during that outage. Only the excluded zone knows, when it returns.

## State of doubtful disks

A joiner that was no source kept its own commit position, trim index and tombstone, and repair spread them. One misread journal thus
truncated logs in all zones. Recording which former members are doubtful would need more cluster state, so no such joiner keeps any
state: its sources hold all that is committed. Lost and former members also stop reporting tombstones and trim indexes to readers.

## Contradictions

Two owners of one epoch wrote byte-identical entries. Each listed segment now has its owner id, at 8 bytes. In the segment's id it
would have changed every record checksum and needed a migration of all records. Two first attempts were wrong:

- Stopping on any contradicting segment positions. The remains of a deleted segment do that legally, so the node first asks a
  quorum of the metadata log whether the segment is in use.
- Stopping on any two different entries. Random requests of a faulty client stopped a partition in 47 of 70 seeds. Only
  well-formed entries count now, and a contradicting append is refused instead.

Detection needs evidence. It misses a history whose segments the other history has since closed as empty or truncated wholly.

## Costs

| Cost | Figure |
|---|---|
| Seeds that needed the operator's command, because a node was destroyed around another's restart | 19 of 500 |
| Longest outage in the overlapping faults of [restart-quorum.md](restart-quorum.md) | Up to about 8.3 s, against under 6 s. For 6.9 s of it a required node is starting or isolated |

A zone that is silent for 0.7 s now loses its voters, and needs ZooKeeper and a join to vote again.

One node of a local 3 x 1 cluster with 1,024 partitions was killed under `puffin bench run --rate 20000`. The machine had 32 cores
and a load average of 57 to 83, so these figures only compare the variants. The voters were removed 0.7 s after the kill.

| Logs | Barrier | Its duration | Extra CPU time of a survivor's loop | p99 of the worst second |
|---|---|---|---|---|
| 40,000 | Disabled, two runs | | None visible | 28 and 30 ms |
| 40,000 | Three runs | 0.9 to 1.3 s | About 0.1 s | 34, 38 and 54 ms |
| 400,000 | One run | 2.4 s | About 0.6 s | 51 ms |

Commits never paused. Most of the spike remains without the barrier. The suspect is the cluster state that changes every partition
at once; that was not profiled. Before pages and merges ran in a scheduling group, one run took 2.3 s for 40,000 logs.

Four mutations each fail their scenarios: trusting a restarted source, a barrier without a merge, keeping a lost disk's final state,
and never dropping a damaged tail.

The disk mark stays. Safety with a faulty minority no longer needs it, but nothing else notices a rollback of a whole quorum, and it
keeps health from proposing a disk that is known to be stale.
