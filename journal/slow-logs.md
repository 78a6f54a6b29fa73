# Finding the one slow log

2027-01-08

## Problem

Among 40,000 logs, nothing named the one whose appends were slow. The client's histogram starts at a frame's first append, so it
does not even contain the wait of a hot log behind its 64 slots. A metric series per log, or a periodic visit of every log, would
bring back the work per log that the client has just lost.

## Options

| Option | Result |
|---|---|
| Nodes measure each replica | Rejected. A node does not see the writer's queue, where a slow log's appends wait |
| A timestamp on every append | Rejected. It needs 8 B and a clock read for each record of a hot log |
| Writers push their slowest logs every few seconds | Rejected. A table that commits fill misses the log that never commits, which is the one that matters most |
| **One sample per log at a time, read on demand** | Chosen |

These were decided by reasoning; only the last was built.

## Design

A log measures one append from acceptance to commit, and then the next one that it accepts. A cold log thus measures every append,
and a hot one about one per round trip. While a sample is pending, its age is the log's latency, so a stuck log shows without any timer.
The state is four longs and one reference per log.

`LogWriter.getMetrics` reads that state. `puffin log slow` asks every node, which passes the request to its append connections and
collects their answers for 1 s. A writer visits 512 logs per task, once for all nodes that ask meanwhile. Concurrent requests share a
node's poll, so a reader cannot make a writer scan more than once per second and node. A node drops the entries of logs that the
writer may not write or the caller may not read.

## Limits

- A slower append can pass while another is the sample. The value is a lower bound.
- The slowest sample is replaced after 10 s by the next one, not by the second slowest of those 10 s.
- A writer without an append connection to any node is not asked.
- The two clock reads per sample were not measured separately.
