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
