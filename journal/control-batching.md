Superseded by [truncation-in-segment](truncation-in-segment.md).

# Batching truncations

## Problem

40,000 logs that truncate every 10 s make 4,000 truncations per second, and 400,000 make 40,000. Each is a metadata entry, its commit
notice and a trim. Sent alone, that is a wakeup of the client's loop, twelve socket writes and six fsyncs, twice the fixed cost of an append.
The former pacer grouped them over 10 ms, but let four per window pass and woke the loop for every call. With many writers, a loop sees one or two per 10 ms, so it grouped almost nothing.

## Options

| Option | Assessment |
|---|---|
| One message for many logs | Not built; see also [the later profile](#what-a-truncation-costs-a-node). In a profile at 10,000 truncations/s a node spent about 8 us on each, on a slow VM. Framing and decoding of all messages together took 3.9% of its loop, so an envelope could save little once the frames share a socket write |
| Send the next batch when the previous one is acknowledged | With a round trip of 0.5 ms, batches of one or two |
| Carry the trim index on appends | Changes R14, and does nothing for a log that is not appending |
| A fixed delay | A caller that truncates 10,000 logs one after another would pay it 10,000 times |
| **Defer overlapping calls until the next tick, or until 64 wait** (chosen) | No wakeup per call. A truncation takes up to 50 ms longer, but only while others overlap |

Several callers that each wait for their result also overlap, and gain nothing from waiting. Their calls stop when they are deferred, so
batching ends at a tick that follows 25 ms without a call, and is then suspended for 16 ticks. `TruncationBatcherTest` covers the three kinds of callers.

The node also decoded both the old and the new entry to look for a contradiction (R22), a quarter of its time for an entry. Entries with equal
bytes from the segment list on cannot contradict each other at different positions, so it now compares bytes first.

Seals and deletions get no delay. Those of one loop iteration share a socket write and a group commit.

[The digests entry](digests.md#measurements) has the measurements; this change was measured together with the removal of tail polling.

## Trims without a response, and late renewals

A trim was a second quorum call per truncation. While all voters are responsive it is now a notice, like a commit. Every writer also renewed its
tombstone generation within 5 s of a new one, which is 80,000 quorum calls per second at 400,000 logs. A truncation renews it too, so explicit renewals
now start 10 s late and are spread over 10 s. A log that truncates every 10 s sends none.

**The trims show no gain by themselves.** In one run of `many-logs --rate 250000` on 20 shared vCPUs and tmpfs, an experimental build returned to quorum calls for 3 s.
The three node loops then used 255% of a core and the client's 167%, against 247-263% and 157-170% in three other phases. The late renewals were not measured;
by arithmetic they remove 200,000 quorum calls per 30 s there.

**Why it is safe.** The committed entry is the truncation (R14), and `truncateLog` never waited for the trim. A lost trim only retains records.
Voters copy each other's trim indexes (R19). If no voter gets it, the next truncation or the orphan collector applies it; `TruncationScenarioTest` has both losses.
R15 does not depend on when a writer renews: a node refuses an expired generation, and the writer then renews at once. A generation is accepted for 30 s after the next one starts,
which leaves a margin of 10 s.

## What a truncation costs a node

Shares of one loop in the run above, at 40,000 truncations per second:

| Part | Share | Would one message for many logs save it? |
|---|---|---|
| Prefetching the replicas | 7.5% | No. Up to 32 consecutive messages already share the prefetch |
| Executing the entry; the trim; the commit | 7.6%; 5.3%; 2.2% | No |
| Decoding fields | 1.9% | No |
| Frame headers, checksums and dispatch | 4% | Most of it |
| Responses | 1.1% | Most of it |

Such a message would thus save at most 5% of the loop, a sixth of a truncation, and needs its own timeouts and partial results. It was left out in favor of
[the pauses](many-logs.md) that the same profile showed.
