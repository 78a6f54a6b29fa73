# Sharing a node's journal among principals

Topic: capacity. Date: 2027-01-10. Result: Beside a principal without a backlog, a heavy one keeps only a millisecond or one frame in the journal.

## Problem

A tester (a model) saw a bulk writer raise the p99 of other clients 3.5 times, on disks of 125 MB/s. A node read appends until 8 MiB were not durable, so every append waited behind up to 67 ms of another's bytes.
Under overload each connection got one read per turn, so a principal's share grew with its connections.

## Design

The journal is one sequence, and a group commit cannot be preempted. The only place to schedule is therefore before the read. `FlowControl` keeps a window of bytes that are not durable per **flow**: a principal and a traffic class.

With a fixed latency L and a bandwidth B, a window W delays others by W/B, and gives its owner the share (W/B) / (2L + W/B) of the disk, because small commits alternate with its own.
That is the trade-off, and no order of writes avoids it. The window is what the disk writes in 1 ms, or in L if that is longer. Frames have up to 256 KiB, and one is always admitted.

| Option | Assessment |
|---|---|
| A small window always | Costs a lone principal a third to a half of its disk |
| A flow per connection or host without TLS | After any hiccup of the disk, the hundred writers of one application would throttle each other |
| Shrinking the window when commits are slow, as repair does | A disk whose latency varies would throttle the main customer for no gain. The estimate uses the best recent rate instead |
| Calling a flow heavy if it exceeds the small window | Bistable: behind a large window every flow exceeds it. A flow has a backlog only if it has filled its current window for a whole second |
| Pausing once the window is full | Admits two frames. It pauses if another frame of the same size would not fit, and limits the next read |

## Measurements

In the simulator, with 125 MB/s, 0.5 ms per write and records of 64 KiB, the p99 of one small log was 2.8 ms alone.

| | Bulk logs of the same principal | 64 logs of another principal |
|---|---|---|
| Pausing, but a read takes all that has arrived | 36 ms | 19 ms |
| Reads limited to the window | 5.0 ms, with 84 MB/s of bulk | 5.1 ms, with 84 MB/s |

`bench/run-scenario noisy-neighbor`, two runs on a busy machine: the p99 of the small appends rose from 14.6 to 24.2 ms beside 64 MB/s of bulk, and from 9.9 to 11.4 ms beside 54 MB/s.
The goal of at most 1.5 times held in one of them, and not in the simulator. Nothing was measured on an idle machine.
