# One budget for memory, descriptors and connections

## Problem

Every limit was per connection or a constant, and every zone gets the same load, so one client could stop two zones.

| Steps | Result in 0.1.0 |
|---|---|
| 250 stalled readers of 2 MiB records, `-Xmx1g` | Two zones exit for lack of direct memory |
| 500 clients, 1,024 descriptors | Two nodes exit, because storage cannot open a file |
| `-XX:MaxRAM=1g`; `-Xmx512m` | 1,176 MiB resident; no start |
| A full stderr pipe | The event loop blocks in its next log call |

## Decisions

**A semaphore that leaves room.** Weighted queuing alone does not isolate groups, because a stalled reader never returns its
permits. `AsyncSemaphore` therefore grants a group no more than what then remains free. Fixed partitions would isolate too, but
five groups would each get a fifth even when alone, against a half here.

**Reserve, then charge.** A read reserves 2 MiB, the largest record, until the store answers. From then on its connection is charged
for its real queue. Other responses and incoming frames cannot wait, so they are charged afterwards and have the second half of the
limit. Buffers below 16 KiB are not charged, so an ordinary append response costs one comparison. Reading the transport for this
change found a case that nobody had reported: an 8-byte header allocates the 8 MiB of its frame.

**Disconnect only under pressure.** A paused client keeps its connection while nobody waits for memory. Otherwise it has 500 ms to
transfer 64 KiB. A tail or a takeover does not wait for stalled replays. A replay does, 500 ms for each set of stalled readers that
fills its group's share. A connection with a large unsent queue cannot be told the cause, so the node logs it.

**Evict instead of refusing.** If a full node refused new connections, leaked ones would lock out restarted peers and new owners for
ever. It now closes the longest idle connection of the client that has the most. Peers may send only pings for a long time, and
in plaintext look like clients, so they send `IdentifyPeer`.

The wrong guess was that an evicted client would retry slowly. Its handshake always succeeds, which resets its backoff, so
the leaked clients evicted each other without end. An unused channel now stays closed until its next use. The test opens one
client after another, each with an open writer that it never closes, against three nodes with 1,024 descriptors (420 connections).
One run each, on a 32-core machine with a load average of 94 and 56:

| | Clients opened | Evictions at one node | Another writer's p99 | Three takeovers by new clients |
|---|---|---|---|---|
| Always reconnect | 458 in 30 s | 148,640 | 9.5 ms | 255-532 ms |
| **Reconnect on use** | 500 in 6.8 s | 24,726 | 5.4 ms | 13-41 ms |

No operation failed in either run. Channels that keep sending still replace each other while they outnumber the limit. That was not
measured with TLS, where each replacement costs a handshake.

**Heap options by a probe.** No JVM flag means "768 MiB, or less if it does not fit". Dropping the pre-touched heap would cost latency
([jvm-settings.md](jvm-settings.md)), and reading cgroup files in the launcher would repeat the JVM's logic. `bin/java-server` asks a
JVM for its limits, which adds about 0.1 s to the start of a server and nothing to a command. The first version made direct memory
unlimited. That is unsafe in a container, because only the limit makes the JVM collect dropped direct buffers in time. With
`-XX:MaxRAM=1g`, 10,000 logs and 30,000 records/s for 15 s, the nodes peaked at 447-486 MiB resident.

**Asynchronous stderr, not another logging library.** Logback's asynchronous appender would fit, but its duplicate filter counts per format
string and never by time, so a node would stop reporting a recurring fault for good. A new library would also break the documented
`simpleLogger` properties, and would not cover uncaught exceptions or the final error message. `AsyncLogStream` replaces `System.err` in the two
server commands only. The 150,000 warnings of the first run above became a log of 214 lines.

## Cost

`bench/run-summary --nodes-per-zone 1 --logs 10000 --rate 50000 --duration 8s`, alternating, with a load average of 60-120 on 32 cores:

| Node CPU per record | Before | After |
|---|---|---|
| Cache of 256 MiB | 40.0, 42.2, 40.2 us | 44.2, 37.5, 38.8 us |
| Default cache, now 2 GiB here | 37.1, 38.5, 36.4 us | 42.9, 41.4, 38.0 us |

The accounting is within the noise. The larger cache costs 3 us on the buffer allocator's thread until it is full, which these runs
never reach. It raised the final check's replay from 130-135 to 263-390 MB/s.

## Tests

`ResourceLimitsIT` runs a node with 512 MiB and 1,024 descriptors through 3,000 leaked sockets, 100 incomplete frames and 250 stalled
readers, and with a full stderr pipe. Its three tests fail on 0.1.0. `SessionBudgetTest` checks who is served and who is disconnected, in simulated time.
