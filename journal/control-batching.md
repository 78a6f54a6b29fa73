# Batching truncations

## Problem

40,000 logs that truncate every 10 s make 4,000 truncations per second, and 400,000 make 40,000. Each is a metadata entry, its commit
notice and a trim. Sent alone, that is a wakeup of the client's loop, twelve socket writes and six fsyncs, twice the fixed cost of an append.
The former pacer grouped them over 10 ms, but let four per window pass and woke the loop for every call. With many writers, a loop sees one or two per 10 ms, so it grouped almost nothing.

## Options

| Option | Assessment |
|---|---|
| One message for many logs | Not built. In a profile at 10,000 truncations/s a node spent about 8 us on each, on a slow VM. Framing and decoding of all messages together took 3.9% of its loop, so an envelope could save little once the frames share a socket write |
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
