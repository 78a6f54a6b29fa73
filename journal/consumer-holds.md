Superseded in part by [format-2-cursor-migration](format-2-cursor-migration.md) and [consumer-without-owner](consumer-without-owner.md): nodes copy the old cursors, and an open does not always take a migrated consumer.

# Consumer holds, decided by the nodes

2027-01-08.

## Problem

In 0.2.0 a log's owner released its records. Every truncation listed the registrations in partition 0, and read the cursor shards of each consumer.

| Observation on real processes | Cause |
|---|---|
| 50 stopped consumers of 40,000 logs raised append p99 from 14 ms to 0.35-3 s | Owners decoded every shard on the append thread every 2 s |
| Without any consumer, logs on healthy nodes filled them while partition 0 had no quorum | No registry read, no release |
| Owners truncated and exited. The consumer caught up, and the nodes stayed full | Only a running owner released |
| After 30,000-80,000 deletions under a prefix, 22 of 30 further ones timed out | The delay between a consumer's listings grew with every log ever created |
| 1% of the commits of four instances timed out | Register updates fenced each other |
| Any principal with `consume` on a prefix could drop, or commit for, another's consumer | A registration had no owner |

## Options

Only the chosen options were built.

| Question | Option | Assessment |
|---|---|---|
| How a node knows that it misses no consumer | The open waits for every node | One dead node blocks it |
| | The node reads ZooKeeper before each release | A ZooKeeper outage fills the disks |
| | A truncation carries the owner's registry version, and nodes refuse an old one | A truncation that one stale node accepted can be inherited and committed by the next open, so recovery would need the rule too |
| | A lease on the state | Depends on clocks |
| | **The node asks its partition's voters after it has learned the truncation** | One request per peer and round, whatever the number of logs. Trims follow 0.1 s later |
| Where cursors are | In the segments | No request between nodes. But a cursor dies with its segment, a resume must search the segments, and a segment that a delayed message recreates would be held for ever |
| | One replica per consumer and log | Reuses joins and repair unchanged, at 700 B each: 1.4 GB for 50 consumers of 40,000 logs |
| | **A field of the metadata log's replica** | About 11 B each. The listing that finds a log also returns its cursor |
| How they reach a segment's node | Pushed | Needs a repair for lost pushes, restarts and drops |
| | **Asked for, in the same request** | No state. Held segments take turns, 2,560 a second |
| Who deletes a released segment | Its nodes | The entry would list a segment whose tombstone later expires. A consumer that registers after that has no cursor, so a recreated replica would lack records for ever |
| | **The next owner, after it has raised the retained sequence** | R15 is unchanged. Without an owner an empty replica remains, but no record |
| A drop | One write | A drop that timed out could take effect after a later open had returned, unless every open wrote to ZooKeeper |
| | **Two writes** | An open that sees no started drop writes nothing, so consumers restart without ZooKeeper |

The price: an open or a drop needs a quorum of every partition, instead of 33 of them, and a first open or a drop needs ZooKeeper.

## Why R26 is safe

Let the first open of consumer C return at time t, and let no drop be requested. Take a record r whose truncation or deletion nobody had requested before t. The claim
is that no replica discards r until an instance of C has asked to commit it.

1. Before t, a quorum F of r's partition had on disk a state v that contains C. Every descendant of v contains C, and so does a merge of forks.
2. A trim index rises by a release, by a copy of a peer's, or to a committed retained sequence. A retained sequence rises only to trim indexes, or by a deletion. So consider the first release of r, by node N
   with state s. N knew a truncation above r when its round started, so the round started after t.
3. A quorum Q of the voters in s then answered that they held exactly s, identified by version and writer id.
   - If Q and F share a process, that process held v and later s, so s descends from v (R23).
   - If they share a node that has restarted since, s was written after its start, because every start writes the state. The node is a voter in s, so it has joined since. That join read sufficient
     sources of its own history, and one of them is in F or has joined from F (R18, R21). A rolled-back disk or metadata store therefore yields no voter without v.
   - If they share no node, a join lies between their memberships. If Q's is the earlier, one of Q has served that join, and so holds a later state than s: a contradiction. If F's is the earlier, the argument of R17 shows that
     F counted before that join completed, so s follows v.
4. So s contains C, and N asks a voter of the metadata log that also holds s. A cursor there is one that an instance of C asked to commit, or 0. A stale one only delays the release.
5. A deletion starts with a quorum's state versions, asked after it was requested. The owner waits until its own state has reached them, so it knows C, and then until C's cursor or the trims have reached the end.

An acknowledged cursor is on a quorum of the metadata log. Joins and barriers take the maximum over sufficient sources, as for a promise, and an open reads a quorum. It survives what a record survives. State changes
use a full node's reserve, and a cursor creates no replica.

A consumer skips only to a trim index or a retained sequence, and then asks a quorum of every partition for its state version before it continues. A release for a drop rested on a quorum that held the drop, so the
consumer learns of it and fails instead. Ids are random and never reused, so a dropped consumer's instance cannot move its successor's cursors.

A commit also removes the cursors of dropped consumers from its logs. At first that left no trace, and a random seed found the consequence: an instance that had missed its own drop read no cursor, and
delivered committed records again. The cursors now record the state version of the last removal, and a client uses them only once it has that version.

Another seed found that the request of an open that had timed out could register the consumer after a later open and its drop. Nothing was lost, but the new registration held records until somebody noticed it. A request
now names the last drop that its sender has seen, and registers nothing after another.

## Checks

Each mutation ran the scripted scenarios, or random seeds until 20 failures, or both.

| Mutation | Failing random seeds | Scripted scenario |
|---|---|---|
| Nodes ignore the cursors | 20 of 42 | Not run |
| A deletion does not wait | 20 of 93 | Not run |
| An owner drops segments that are not released | 20 of 142 | Not run |
| A join copies no cursors | 21 of 106 | Fails |
| A node releases without a quorum's answers | 0 of 300; 7 of 300 with the new fault `HIDDEN_REGISTRATION` | Fails |
| An answer also counts for a later truncation | 0 of 300 | Fails |
| An open waits for one partition only | 0 of 300 | Fails |
| A deletion uses the owner's own registry | 0 of 300 | Fails |
| A consumer skips without confirming its registration | 0 of 300 | Fails |
| A drop's last step ignores a later open | 0 of 300 | Fails |
| Nodes release before the migration | Not reachable | Fails |

Without a mutation, 10,500 seeds on three builds found no violation of CONSUMER; 5,000 of them injected `HIDDEN_REGISTRATION` often. The two findings above came from longer runs.

On real processes, 0.2.0 wrote 300 logs with two owners each, a consumer with cursors, one without and a dropped one. After the upgrade and further truncations, the two consumers
received exactly their 9,000 and 4,440 uncommitted records.

## Migration

A state of format 1 or 2 decodes to a registry that is not migrated, and no release runs under it. Every voter rejoins after the upgrade's stop, and nothing writes registers any longer, so the first voter of partition 0 holds all
registrations. It copies them with one compare-and-set. There is no moment at which a node sees a migrated registry without them.

The old cursor shards stay. A client reads them as a lower bound, and a running consumer commits them again. Until then nodes count the cursor as 0, which holds at most the records from the retained sequence on.

A migrated consumer has no principal, because 0.2.0 recorded none. The first authenticated open takes it, and until then only an admin can drop it. Refusing all opens instead would have stopped every consumer at the upgrade.

## Measurements

One VM with 8 cores ran three nodes and the clients, with data on tmpfs. `bench/StoppedConsumers.java` gave 50 consumers a cursor in each of 40,000 logs. A new owner then appended 8,000 records/s for 20 s after a warm-up,
and truncated each log every 10 s. The first three rows alternated.

| Build | Consumers | Append p50, ms | p99, ms |
|---|---|---|---|
| 0.2.0 | 50 | 6.9, 5.9, 5.9 | 134, 147, 114 |
| First version | 50 | 1.5, 1.1, 1.1 | 8.5, 6.8, 5.6 |
| First version | 0 | 0.7, 0.9, 0.7 | 3.0, 5.5, 3.1 |
| Final | 50 | 0.7 | 4.6 |
| Final | 0 | 0.7, 0.7 | 3.9, 4.3 |

In the first version an owner asked whether its oldest closed segment was released with a backoff from 0.4 s. With 40,000 held logs that was thousands of requests a second, so the design had kept some work per log. A held
segment is now asked every 30 s. That request remains, and only unlists empty segments. The final build also finds cursors by binary search; the two changes were not measured apart. Its second run with consumers did not start,
because a node found its port in use.

`puffin consumer list` took 11 s for these 50 consumers once it queried each log only once. 0.2.0 had taken 181 s on another machine.

Commits became slower: with 10,000 logs at 100,000 records/s, p50 rose from 129 to 454 ms. A cursor is now a state write of its own, so a consumer waits 0.1 ms per cursor, up to 1 s, before its next batch.
