# Attributing slow appends to a stage

## Problem

Slow seconds on separate machines were explained afterwards, by comparing steal, socket queues and collector logs. An operator could not do that at all.

## Options

| Option | Assessment |
|---|---|
| Timestamps from both ends | Clock offsets between the machines reached 40 ms |
| One histogram per stage | The p99s of six stages belong to different appends |
| A listener that receives sampled timings | Application code on the I/O thread, and every user has to aggregate |
| **Stage sums per bucket of total latency** (chosen) | Seven additions per frame and no allocation. Snapshots subtract, and merge across processes |

The node returns two durations in its acknowledgement, and the rest of the round trip is `network`. That stage cannot separate the two
directions, nor the wire from a process that did not read its socket. The benchmark adds two waits that precede the client: its own delay
and the log's window.

## Check with known causes

Three local nodes on a busy machine, 5,000 records/s, one run. Two zones get each fault, so that no quorum masks it:

```sh
bench/run-summary --rate 5000 --logs 1000 --duration 16s --fault slow-disk:b1@3+4 --fault slow-disk:c1@3+4 \
  --fault pause:b1@11.2+0.2 --fault pause:c1@11.2+0.2
```

| Fault | p99 | Reported |
|---|---|---|
| 50 ms more per write | 105 ms | `node_queue` 51.2 ms, `disk` 51.2 ms, `network` 0 |
| A pause of 200 ms | 196 ms | `network` |

A slow disk shows equally in `node_queue`, because a frame waits for the previous write. A paused node looks like the network.
