# No timer visits all logs

2027-01-08. Changes how R15's renewal is stored in the client, but not the rule.

## Problem

[Calls](event-driven-calls.md) and [renewals](lease-renewal.md) no longer sent a message per log, but the client and the node still visited every log in several places.
We searched every periodic timer, every tick handler and every use of a list of all replicas.

| Visit | Now |
|---|---|
| The client visited each writer every 10 s, for cleanup and expired leases | A writer has one timer, 10 to 20 s after its open, only if it has closed segments, and another after a failed deletion |
| Each renewal stored the new generation in each log, 64 logs per task | The leases of a partition share a `LeaseGroup`, which one store raises. A log is visited in its first round, and then only if its bit is missing |
| One expired lease made the client scan all logs in one task, to pause it | An append compares its own lease with the current generation. The counts of leases by generation are deleted |
| A former member copied all replicas of a partition every second, while it waited for the voters | It keeps a cursor by id |
| A health check visited all replicas of a partition with missing records | It visits the incomplete ones |
| A node kept the refusals of a tail's recovery, its backoff and its blocked state for the life of the replica | One entry per stalled tail, with a timer that drops it after the commit |

These remain:

- A checkpoint writes every replica. It is triggered by written bytes or by its interval, and [dominates a node with 400,000 logs](many-logs-profile.md).
  The sorter also passes over a column with one word per replica.
- Anti-entropy and the search for stalled tails read one word per bucket of up to eight replicas, four times a second, in partitions that have changed. Neither appeared in the profile of a healthy node.
- The orphan collector cycles through the segments at 64 logs per second, however many there are.
- Some events visit everything that they concern: the loss of a vote, a change of the retention limits, and a node's start.

## Why the group is safe

A lease is the greater of its own generation and its group's. The group rises from g-1 to g only after every member has either had its bit in a quorum's response to a
request that carried g-1, or has left. That is the old condition, for each member. A roll, a deletion and a stop leave the group before their entry is sent, as they left the set before.
A group that has missed a generation, or is ahead after a restore, is replaced and never raised again, so its members ask their metadata logs. 5,000 fresh seeds passed.

A lease that expires while its partition has no quorum is now renewed by the next append or round, and no longer by a timer. An idle writer's fencing needs that quorum anyway.

## Limits that were deleted

Entries that release segments waited for a permit of the opens' semaphore, and a log deleted at most 64 segments at once. Both limits date from the time when each truncation was a metadata entry.
A channel's limit of 2,048 unanswered requests now bounds every call. Their deletion was not measured by itself.

Two other candidates stay. `SegmentRecovery` and `TailRecovery` share only the seal: the first chooses among donors and makes voters fetch, and the second proceeds only if it is the donor.
The remaining doublings outside `Backoff` are a timeout and counts of rounds or ticks, which must not have its full jitter.
