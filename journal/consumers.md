Superseded by [consumer-holds](consumer-holds.md).

# Consumers that miss nothing

## Problem

A tailing reader that paused for 20 s lost records in all of its 3,000 logs, because owners truncate after their snapshots. The fix had to leave the append
path alone, cost a cluster without consumers almost nothing, and let one process follow 10,000 logs at 300,000 records/s.

## Options

Only the chosen options were built. The figures of the others are arithmetic.

| Question | Option | Assessment |
|---|---|---|
| Who retains | The truncation waits, or stops at the cursor | A warehouse outage would fail payment owners, or lengthen their replays |
| | Nodes delay trims | Trims, tombstones, joins and repair would all need the registry |
| | **The owner, with a retained sequence in the entry** | Nodes read another field in two places. A log without an owner releases nothing |
| Where cursors are | ZooKeeper | Truncations would depend on it, and clients do not reach it |
| | An ordinary log with snapshots | Full nodes refuse appends, so the consumer that filled the disks could never commit. Every owner would replay that log |
| | The log's own entry | Only its owner can write it |
| | One register per consumer and log | 40,000 more quorum logs, and as many quorum writes for each commit |
| | **32 registers per consumer** | Metadata entries use the reserved space. At most 320 updates/s, and an owner reads only the shards of its logs |
| The registry | One register for all consumers | Nodes could not check who changes which consumer |
| | **One register each, all in partition 0** | One request lists them, and the name carries the prefix for the access rules. Every release depends on that partition |
| | A copy that owners cache for a lease | Saves the read, but the guarantee would depend on clocks |
| Deletion | Discard held records | Loses the last records of every short-lived log |
| | Retain them in the deleted log | Nobody would release them |
| | **Wait for the consumers** | Fails after the timeout, with the consumer's name |
| Backpressure | Stop requesting from ordinary tails | Each buffers 512 KiB of pushes, which is 5 GB for 10,000 logs |
| | **Drop the push, unsubscribe and read pages in turn** | One limit for all logs. A record may be transferred twice |

## Why R26 is safe

Let consumer C be registered at time t, when its first open returns, and let no drop be requested. Take a record r whose truncation or deletion nobody had
requested before t. The claim is that no entry has a retained sequence above r until C's application has asked to commit r.

1. An open copies the retained sequence from the donor's entry, so consider the first owner that raises it above r. It does so for a request that covers r, and that request
   came after t. Its registry read started after the request, and so after t.
2. C's registration is on a quorum, and the read covers a quorum (R17). One voter therefore has that position or a later one. Later updates keep the id (R3), and a node omits
   only a committed drop, so the read contains C. Access rules never hide a registration. An undecodable one counts, without cursors.
3. The owner stops at C's cursor. Any cursor in a shard with C's id, committed or not, is one that an instance of C asked to commit. A shard with another id, an
   unreadable shard and a missing cursor all give 0. The cache is keyed by the id, so its age only delays a release.
4. Trims, segment deletions and the orphan collector use the retained sequence of a committed entry. Below that layer, a held record is an ordinary record, so P1 protects it.

A register update is R2-R5 on a metadata log with a new epoch each time, so it starts from a value that includes every committed one, and taking the maximum loses no acknowledged cursor.
A cursor is removed only after a committed deletion at or above it; the retained sequence then takes its place. Ids are epochs of one register, so they grow, and an instance of a dropped
consumer cannot overwrite its successor's shards.

A consumer skips only when it starts a tail, to the retained sequence. It reads its registration after that sequence. If the id is unchanged, no drop had committed, and
the claim applies to the skipped records.

An owner that read the registry before t may commit its entry much later. That is why the guarantee excludes truncations that were *requested* before t, and not only those that had finished.

## Checks

3,000 seeds passed with consumers enabled in every seed. The mutations ran on the first 150 of them; a run stops at 20 failures.

| Mutation | Failing seeds |
|---|---|
| Owners ignore the registry | 20 of 38 |
| A failed registry read releases everything | 18 of 150 |
| A deletion does not wait | 20 of 85 |
| A commit overwrites a greater cursor | 7 of 150 |
| A consumer starts at the truncation point | 20 of 52 |
| A truncation joins a registry read that has already started | 0 of 150. A whole registration must fit into one round trip, so `ConsumerScenarioTest` scripts it, and fails |

Mistakes on the way:

- The cursor cache compared `nanoTime` with an initial 0, and never expired where the clock was negative. Two scenarios failed.
- The first oracle expected an open that overlapped a drop to resume at the old cursors, but such an open may register the name again.
- A review found that an undecodable registration counted as dropped, that a dropped consumer's commit succeeded, and that a constructed page could move a cursor past unread records.

## Measurements

Three nodes, ZooKeeper, the writer and the consumer shared 10 vCPUs, with data on tmpfs and 1,024 partitions. Temporary programs generated the load.

**Following.** The writer appended 200 B at 300,000 records/s to random logs for 40 s, and truncated each log to its end every 10 s. The consumer had a heap of 1 GiB, started
before the logs existed, checked every sequence, committed after every poll and once stopped polling for 10 s. One run each:

| | 10,000 logs | 40,000 logs |
|---|---|---|
| Records received, of 12,000,000 | All | All |
| Every log had delivered a record after | 12 s | 22 s |
| Records/s after the pause, in intervals of 3 s | 951,000, 584,000, then the offered rate | 475,000, 546,000, 686,000 |
| Consumer CPU once every log had started | 1.2-1.5 cores | 1.0-1.4 cores |
| Slowest commit: while the logs started; later | 2.3 s; 0.45 s | 2.7 s; 0.46 s |
| `listConsumerCursors` | 0.25 s | 1.1 s |

The start is the weak part: all JVMs were cold, and each log needs two quorum queries, a page and two subscriptions.

**Truncation without consumers.** 10,000 logs, 20,000 truncations/s with one append each, in three alternating runs:

| | Before | After |
|---|---|---|
| Client CPU per truncation and append | 43.1, 39.1, 34.6 us | 40.6, 40.2, 37.2 us |
| CPU of all three nodes | 102.2, 97.8, 90.6 us | 104.5, 94.6, 97.8 us |
| Median of single, sequential truncations | 642, 395, 323 us | 604, 545, 456 us |

The CPU time differs by 1-2%, less than the runs do. A single truncation pays one more round trip. Each writer thread has at most one registry read in flight,
but all of them go to the voters of partition 0. That was not measured with many writers; if it matters, register each consumer in several partitions and let an owner read any one.
