Superseded by [client-frames](client-frames.md) and [read-scheduling](read-scheduling.md).

# The client's append path, takeovers and reads

The append path below was replaced; see [client-frames.md](client-frames.md).

The budget is 3 us of CPU per 1 KiB record. All figures here come from a 32-core VM that other work kept at a load average
of 50 to 110. They show proportions; repeated runs differ by up to 2x.

## The append path

The caller copies the payload, takes a sequence under the writer's lock and adds one node to a shared queue. The loop
encodes each log's waiting records into one frame, once for three replicas. A response finds its writer by array index.
There is no timer, map entry or lambda per record: one scan per 50 ms finds stalled logs. A writer keeps only uncommitted
records, so a stalled replica costs one 8 MiB send queue.

`AppendBenchmark` (test sources; arguments `10000 400000 12 200`) runs the client against nodes that acknowledge at once:

| Offered load | Collector | Loop, us per record | Caller, us per record |
|---|---|---|---|
| 400,000/s, sustained | G1 with huge pages | 2.5-2.7 | 0.4-0.6 |
| 400,000/s, not sustained; load average 80 | ZGC | 3.4-4.9 | 0.7 |
| 200,000/s | either | 4.7 | 1.0 |
| 12,000/s on 400 logs | ZGC | 28-29 | 16, including its own sleeps |

In the first row about half the loop's time is `writev`. Most of the rest is cache misses on the pending append and its
payload; copies and checksums are about a fifth. At lower rates system calls and wake-ups are shared by fewer records. So
the budget is met only near saturation, and narrowly.

Two changes followed the profile, and the noise hid their own gains: the payload's length is kept in the queue node, and
the memory budget's reserved and released totals are on separate cache lines. Pooling payload buffers is untried.

**Commit notices.** Most logs have no next append within a millisecond, so a prompt notice doubled the messages: about 15%
of a node's loop and 10% of the client's. Only a subscriber needs it, since a tail query derives the commit from
acknowledgements. A response now says whether the replica has subscribers, and the others get a notice after 100 to 200 ms
of silence. With a quarter of 8,000 logs tailed at 40,000 records/s, delivery took 3.2 ms at p50 and 13.8 ms at p99, against
1.9 and 10.9 ms for the acknowledgement.

## Takeovers

An open and its first append are six round trips, five with an fsync: probe, directory seal, segment seal, marker, entry,
append. The probe is a seal at epoch 1, so creating a log takes two. An idle takeover through the first append took 6.4 ms
at p50 and 11.4 ms at p99, where one append took 1.1 and 2.6 ms. The target of 5 ms at p99 was not reached here.

Two takeovers of 13,334 of 20,000 logs by one I/O thread, at 30,000 records/s, on three nodes:

| Concurrent opens | All writable: first, second | Unmoved logs' p99 |
|---|---|---|
| 512 (two runs) | 1.9-2.0 s, 1.1-1.3 s | 115-164 ms |
| 128 | 2.6 s, 2.0 s | 78 ms |
| 64 to 512, halved when a 2 ms timer is late | 1.5 s, 1.5 s | 80 ms |
| The same, with API calls run 16 at a time between other tasks | 1.4 s, 1.3 s | 82 ms |

A fixed limit trades one column for the other. The last change was expected to remove most of the remaining delay, since
the send task had queued behind 13,334 calls, and it made no measurable difference. In every run the load generator itself
was late by up to 108-150 ms, close to the unmoved logs' maximum in the last two rows, so this setup cannot show less. The
targets of 1 s and 15 ms were not reached here.

## Reads

One client replayed 1 GB at 479 MB/s with four pages in flight, the generator's own verification included.

The first version hedged a read after 200 ms and repeated it after 5 s. With 27 processes replaying 64 cold logs each on
nine nodes, a tenth of the replays timed out: a node cannot cancel a queued read, so queueing caused hedges and retries,
which caused more queueing. Now a client has at most eight reads outstanding per node, hedges only into a free slot, and
restarts a page's timeout while its node delivers other pages.
