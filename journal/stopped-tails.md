# Why tails stopped

## Problem

Benchmark runs left logs unverified because a tail had ended with `LogNotFoundException` or `TruncatedException`. The first would be a wrong
answer if the log existed. The second is a fault if the tail had silently stopped receiving records.

## `LogNotFoundException`: the log did not exist yet

Generators on separate machines share only a start time. Each started its tails when its own logs were open, and assumed that all others were too.
In the three runs with this failure the opens lasted into the warm-up. Their result files name 268 of the failed logs. For 258, the log's owner
finished its opens in a later second than the reader did, for 10 in the same second, and for none earlier.

The generator now subscribes again until the measured interval begins (`TailingReaderTest`). After that, the exception still fails the run.

## `TruncatedException` at sequence 0: a starved process

`many-writers` runs 21 JVMs. It had no such failure on 32 or 8 shared cores, and 802 on 4. Temporary logging showed that the reader threads of the
cold JVMs took up to 13 s just to start a subscribed stream, against a retention of 3 s. 376 of the tails failed at their first query. The
answer was right, because the records were gone. Such tails are also the likely cause of the five unverified logs in [tail-copies.md](tail-copies.md), of which two were printed.

## A stalled disk did stop tails

No test had measured the lag of tails under a sustained load. `TailLagScenarioTest` does, with 40 logs and two seeds:

| Fault in the reader's zone | Greatest lag before | After |
|---|---|---|
| Rolling restart, zone loss and return, segment rolls | 100-160 ms | |
| The writer cannot reach the zone | 940; 1,440 ms | |
| Disk writes take 5 s | **7,000; 9,000 ms** | 120; 300 ms |

A node with a stalled disk answers pings, so its subscribers stayed. But it answers anti-entropy only after an fsync, and uses a new cluster state
only after storing it. It therefore learned neither of the commits that it had missed nor of its replacement. A node whose writes have waited for
0.5 to 1 s now ends its subscriptions, as one that is cut off from its peers does.
