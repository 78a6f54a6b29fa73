Superseded in part by [flush-trigger](flush-trigger.md): the writer decides when to flush.

# Transport and write batching

The flush rule below was replaced; see [flush-trigger.md](flush-trigger.md).

Unless a figure says otherwise, it is from a 32-vCPU AMD EPYC VM that other work kept at a load average of 15 to 80, so
CPU times are more reliable than latencies.

## Problem

The budget per 1 KB record is 2 us on a replica and 3 us in the client. A mean log gets 30 records/s, so a message holds
one record and a socket write per message is out of reach: with one request at a time, a write and its wakeups cost 41 us
on the server and 97 us in a client that writes to three. Between VMs, p99 also collapses above 10,000 to 16,000 writes a
second per machine.

## Design

- The state machine runs on the I/O thread. A handoff would add a wakeup, about 30 us of CPU on these VMs.
- Frames are encoded straight into a connection's direct buffer. Netty sees one write and one promise per flush.
- One write is in flight per connection. Handing every flush to Netty would pin a mostly empty buffer per flush behind a
  stalled receiver.
- A read is up to 256 KiB, one per connection and iteration. Only a frame that spans reads is copied, once.
- Bulk connections share 256 KiB of writes and of reads per iteration (16 KiB reads beyond that). A second I/O thread was
  not built: batches are valid only during a callback, so it would copy every byte and wake the loop anyway.
- A cross-thread task makes a syscall only if the loop sleeps, and an append not even then if a flush is pending.

## Cost of the transport alone

A scratch client sent 1 KB appends to three servers that verified and acknowledged them, without storage. CPU time of
the loop thread per record, kernel included, before the Netty flags below:

| Load | Server | Client, three copies | Records/s |
|---|---|---|---|
| 4,000 in flight | 0.57 us | 1.88 us | 527,000 |
| 4,000 in flight, TLS | 1.07 us | 2.49 us | 384,000 |
| 100,000/s from a 50 us timer | 1.98 us | 4.86 us | |
| The same, TLS | 2.37 us | 5.44 us | |

So bytes are cheap and wakeups are not. In a real node with 40,000 logs the codec was 13% of the loop's samples, and the
lookup of the replica alone 23%: any L2 miss costs 156 ns on this machine.

## When to flush

| Option | Result |
|---|---|
| After every iteration | Not used: at 11,000 records/s per writer that is up to 33,000 writes/s |
| 200 us per write, at most 1 ms, for all connections (first version) | 5,200 writes/s at 100,000 records/s, p50 0.8 ms on loopback. Too short between VMs: with 9 nodes and 27 writers at half load, p50 6.3 and p99 23 ms |
| 700 us per write, at most 2 ms | The same VMs, with a slower generator tick too: p50 5.4 and p99 16.5 ms. Wasteful on loopback |
| 350 us per write up to 1 ms, but at least one round trip up to 2 ms | Still too many writes on 36 nodes; [cluster-scale.md](cluster-scale.md) has the chosen rule. Bare TCP between those VMs had p99 8-20 ms at a 0.5 ms interval, 5-17 at 1 ms, and 4-8 at both 2 and 3 ms |

The cost per write was then compared on loopback, with three nodes at 40,000 records/s on 2,000 logs, two runs each:

| Per write | p50 | p99 | Client loop, cores | Node loop, cores |
|---|---|---|---|---|
| 200 us | 1.3, 1.4 ms | 11.6, 9.6 ms | 0.45, 0.49 | 0.32, 0.33 |
| 350 us | 2.0, 1.9 ms | 7.8, 7.6 ms | 0.41, 0.40 | 0.32, 0.31 |

The round trip is the kernel's sample from the TCP handshake (38 us on loopback). Later samples include delayed
acknowledgements and response times, so an interval derived from them would feed itself.

Wrong guess: that a node should pace its acknowledgements. Each answers a batch that its writer has already paced, so the
wait saves no writes. Appends and control traffic are paced separately, so that a busy writer's takeover does not wait
an interval for each of its five round trips.

A token bucket alone would slow a caller that waits for each append, since three writes per 130 us exceed any budget. A
delay that gathers no further frame therefore refills the bucket and doubles the burst. One request at a time then has a
p50 of 130 us on loopback.

## Codec

Nanoseconds to encode / decode, with call sites that have seen three buffer types; each row is against the first:

| | Append, 1 KB | Response | Commit |
|---|---|---|---|
| Before | 243 / 242 | 112 / 98 | 134 / 165 |
| Netty's reference count checks and leak detection off | 164 / 204 | 75 / 79 | 90 / 134 |
| Varints written two bytes at a time | 209 / 246 | 103 / 100 | 115 / 166 |

Not done: the payload is checksummed twice, by frame and by record. Both together were 3% of a node's loop.

## Decoder tests

Mutating valid frames found one bug after 1,105 cases: `ClusterStateCodec` accepted a node in no zone, and its users then
indexed with -1. It now refuses that, duplicate nodes and empty states. After the fix,
`bin/fuzz io.puffinwal.protocol.message.MessageFuzzer 240` ran 20.4 million inputs without a finding.
