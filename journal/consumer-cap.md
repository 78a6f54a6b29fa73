Superseded in part by [cap-mean-record-size](cap-mean-record-size.md), [cap-stale-cursors](cap-stale-cursors.md), [cap-open-segments](cap-open-segments.md) and [cap-overlapping-consumers](cap-overlapping-consumers.md): held space is measured differently.

# A cap on what a consumer holds

2027-01-08.

## Problem

A stopped consumer holds truncated records until appends stop, at a node's capacity, at its replica limit or at a log's limit. The only alert that named it looked at
the capacity, so a log with a small limit was refused before any warning. No setting let an operator prefer payments to the consumer.

## Options

Only the chosen options were built.

| Question | Option | Assessment |
|---|---|---|
| What the cap does | Nodes release above it and keep the registration | The consumer would skip records without an error |
| | A drop | A running instance fails, but its restart registers it again and skips silently |
| | **A drop that leaves a mark under the name** | Every open fails until somebody drops the mark. The old id is dropped as usual, so R26 needs no new argument |
| What it measures | Bytes | Ignores the replica limit, which a consumer reaches first under constant takeovers |
| | A duration | Bounds no resource |
| | **A share of the capacity or of the replica limit** | One value for nodes of all sizes. Each node decides alone, from the totals that its release rounds already keep |
| Limits per log | Expire the consumer when a log is refused | A log's segments are on many nodes, and a refusal does not show who causes it |
| | **With a cap, held records do not count** | They are bounded by the cap instead. Without a cap they still count |
| The lag metric | Ask for the cursors of all logs in turn | Work per idle log |
| | **The records after the cursor in held segments** | No message. It omits logs that are not truncated past the cursor, which cost nothing extra |
| The early alert | A share of each log's limit | Needs a measurement of every log near that share |
| | **The lag has grown for five minutes** | Independent of all limits, so it also covers a consumer that is merely too slow |

## Why R26 still holds

An expiry is one write of the cluster state that drops the consumer's ids, so it is a drop that nobody has to wait for. A release that follows rests on a quorum that holds that state, and
an instance confirms its registration with such a quorum before it skips. The mark has a new id, follows no log and has no instance. A merge of forks keeps the mark only if the other history has
no live registration of that name, whose instances would otherwise lose records without failing.

A false expiry is explicit, but still a loss. Three sources were removed:

- A round attributed a segment's *current* truncation index to the least cursor, even if that cursor was beyond it. One large truncation during a round would have expired a current consumer.
- Until an archive was read, all its segments counted for the consumer. They now count for nobody.
- A write that waited for ZooKeeper could expire a consumer that had caught up meanwhile. It checks again.

An expiry needs ZooKeeper, so during its outage a stopped consumer can still fill a node.

## Checks

`ConsumerCapScenarioTest` covers each resource, an instance that misses its expiry, and the consumers that must not expire. Random seeds do not set the cap; they cover the drop that it uses.
