# One replication path

2027-01-08

## Problem

A segment's records reached a voter in two ways. Frames carried them normally. After a refusal, a lost frame or a stall of 2 s, they were detached: each log then had its own
retransmitter, with its own commit tracking, probes and backoff, and sent one `Append` per log and voter. A 10 s loss of quorum thus moved every active log to a path that costs the client a
scan per tick and the node a request per log, just when both had a backlog. That was half of the [livelock](event-driven-calls.md). A third mechanism deferred the spare voter's frames, on
evidence from [a build with a bug](hedging.md).

## Decision

Frames are the only carrier. A stream keeps its frames until their records have an outcome, and each voter is a cursor into them, in one of three states.

| State | Entered | The voter is sent |
|---|---|---|
| Replicate | Normally | Each frame at once |
| Skip | It is disconnected, or its send queue is full | Nothing. The frames that commit meanwhile are not kept for it |
| Probe | It answers that it is no voter | One frame per tick |

A frame that is sent late or again is encoded again, with the current commit positions. The first entry of each log then starts at its commit position, so a returning voter skips once (R6) and
refuses nothing. With the original bytes, a busy log's entries always start beyond their commit position, and the voter would report gaps for ever.

A record commits when a quorum has acknowledged it and it is its log's oldest. If the refusals so far exclude a quorum of the voters that can still be expected to answer, the log takes all its
records in flight back to the front of its queue. Each record links to its log's previous one, so that costs the log's own records; closing a writer used to scan every frame. The first retry is immediate.
Later ones back off and send one record.

## Safety

R4-R6 are unchanged on the node. The writer counts fewer acknowledgements than before: only those of the very entry, no longer a position that a refusal reports. Every transmission of a frame has the same
entries, so an acknowledgement of any of them holds. The watermark covers only frames whose records have all committed, and restarts after any other; a returned record is never announced through its old frame.
A queue remembers the end of the records that were ever sent, which decides between a rejection and an unknown outcome (R12), and a roll resends exactly those (R11). The simulator checks every
acknowledgement, watermark and outcome against its model.

## Options that lost

| Option | Why |
|---|---|
| Return a record at its first refusal | A full or lagging voter that answers first would send every log into backoff, although the other two commit |
| Commit frames strictly in order | One refused log would make all others wait for the slowest voter |
| Treat "not a voter" as a refusal of each entry | A restart during a zone outage would put every log into backoff, for up to 1 s after the join |
| Resend at every reported gap | A slow voter reports gaps for a whole round trip, and each resend would lengthen it. A voter must first work through the previous resend |
| Return all records of a stalled stream, to free its direct memory | They would be sent twice. The frames are copied to the heap instead, at their real size |

## Cost

A voter that falls more than its send queue behind, 8 MiB at most, now skips and is repaired by its peers. Deferral covered up to a quarter of `maxPendingBytes`. At the customer's 12 MB/s per writer the queue lasts 0.7 s,
longer than the 0.5 s after which the peers make the voter skip anyway. A saturated client link now carries all three copies.

## Measurements

One 8-vCPU VM held three nodes and one writer with one I/O thread: `bench run --logs 40000 --rate 100000 --io-threads 1 --set shedTimeout=60s`, with two nodes stopped by SIGSTOP for 10 s. The backlog is the client's
256 MiB; further records are refused. Runs alternate. The builds also differ in other changes, above all truncations in frames, which the first run here lacked.

| | 0.2.0 | Now | Now, without the pool |
|---|---|---|---|
| From the nodes' return to the first second with a p99 below 50 ms | 13, 7, 9 s | 4, 3, 3 s | 3, 3 s |
| Thousand records acknowledged in the first whole second | 20, 32, 20 | 191, 216, 238 | 231, 238 |

`PendingAppendPool` reused the backlog's arrays, so that collections would not copy them. It had never been measured, shows no gain here, and is deleted.

At a writer's usual load nothing is gained or lost: `bench/run-summary --logs 400 --rate 12000 --zone-rtt 1500us --server-flag --tls`, 15 s after 15 s of warm-up, on such a VM.

| | 0.2.0 | Now |
|---|---|---|
| The library's CPU time per record, us | 33.0, 35.5, 35.6 | 32.3, 33.2, 33.1 |
| p99, ms | 15.2, 11.5, 9.4 | 12.9, 12.7, 8.6 |
| p99.9, ms | 21.9, 14.5, 13.1 | 23.2, 26.5, 25.1 |
| The nodes' CPU time per record, us | 145, 157, 162 | 185, 166, 169 |

The nodes also wrote 6.9-7.3 bytes per payload byte instead of 4.5-5.1. Their storage changed between the two builds; that and the higher p99.9 were not traced.

The flush trigger's detector of closed loops was to be deleted too, because it had added little for callers with a full window. With 32 logs that each wait for their single append, it gave 23,700 and 30,100 records/s against
19,700, 20,100 and 21,100 without it; a third run with it did not start. It stays.

Not done: a returning voter's first entry of each log still takes the node's general path, and a repeated record costs a read. The flush trigger and the read window still keep their own baselines of the commit delay.
