# Pushes from the frame that commits

2027-01-08. Supersedes [consumer-delivery](consumer-delivery.md).

## Problem

A consumer of 10,000 logs at 300,000 records/s should receive them within 10 ms at the median and 50 ms at p99. It took seconds. Each log gets 30 records/s, so nearly every record
was a read of its own: a lookup by id, a cost estimate, two semaphores, the log's index and the memory tier.

JFR's CPU-time sampler on a VM with 8 cores showed the event loop of the consumer's node at 99%, beside 51% on the other two.

| Share of that loop | 100,000 records/s | 300,000 records/s |
|---|---|---|
| Scheduled reads, including their responses | 46% | 27% |
| Commits, mostly to find the replica and its subscriptions | 16% | 31% |
| Delivery p50; p99, ms | 71; 262 | 963; 4,542 |

The loop saturated at both rates, and the delay grew until a read returned enough records to pay for itself.

## Roofline

At 300,000 records/s the loop has 3.3 us per record, and appends take 1.6. A push needs two copies of 116 B, a checksum and two dependent cache misses, for the replica and the
subscription, which cost about 0.2 us each on this VM: 0.6 us in all. The delay is a commit, the watermark's hop and the push's hop, about 2 ms.

## Change

The node copies the stored entries of observed logs when their frame arrives. When the writer's watermark passes the frame, a task of the tails' group sends each copy to the subscriptions
that are exactly at its first index. Every other subscription reads from the store as before, until it has caught up. Tails and consumers share this path, and the wire protocol is unchanged.

The watermark is the writer's proof of the commit (R5), and the copy is what the node has verified and stored, so a push has the same bytes as a read. It passes the same admission (R15). Copies take at most
6 MiB, and beyond that subscriptions read.

In the profile, a push costs the node 0.8 us without its first copy. An earlier prototype of the same idea had shown no gain. It still found each replica by its id, and reached a subscription through two more objects; that may explain it, but was not measured.

The rewrite also removed a delay. An entry carries its log's commit position, so a log's next record could advance the commit before the watermark did, and then nobody told the subscribers until that record committed too.

## Steps

Single runs of `bench/run-scenario consumers 10000 300000` on the VM, with 100 B records, for 40 or 50 s. The figures omit the first 15 s.

| Build | Delivery p50; p99, ms | p99 of a 2 s window after the catch-up, ms | Commit p50; p99, ms |
|---|---|---|---|
| Before, while profiled | 963; 4,542 | Never caught up | 62; 917 |
| Pushes from frames, replicas by row, and commits that finish in groups | 4.9; 558 and 6.5; 1,683 | Not recorded | 528; 1,058 |
| One lookup per committed page | 4.8; 1,830 | 36-142 | 491; 1,051 |
| Cursor writes outside the tails' group | 4.9; 205 | 13-54 | 539; 1,056 |
| 20 us per cursor | 5.9; 2,875 | 13-44 | 166; 483 |

The first row's short commits are an effect of its delay: it committed few, large pages.

- **The client.** With pushes, `commitPages` took 41% of the consumer's samples: it encoded each page's name and merged it into two maps. One lookup by the page's own string left about 20%. The process's CPU time did not
  fall measurably (68 and 67 s), because a faster consumer polls smaller batches.
- **Cursor writes.** A node stored a flush of 10,000 cursors in the tails' group, ahead of the pushes, once a second. They now run with replays.
- **The commit delay.** A consumer waited 100 us per cursor between flushes, although a node needs about 3 us for one. It now waits 20 us, so one consumer can use about 15% of a node's loop instead of 3%.
  That has a price where cores are scarce. In three further pairs on the VM, while many other VMs were busy and no run caught up within 15 s, the shorter delay had the worse p99 each time: 5.1, 16.0 and 10.9 s against 0.6, 10.0
  and 7.6 s, with medians of 0.15, 2.2 and 3.3 s against 0.009, 3.1 and 0.9 s. At 100,000 records/s it gave 1.9; 31 ms against 1.7; 80 ms, and commits of 160 ms against 550. It was kept for the commits.

## Result

On 32 quiet cores, alternating with 0.2.0, `10000 300000 35` on tmpfs without TLS:

| Build | Delivery p50, ms | p99, ms | Commit p50, ms | p99, ms | Consumer's CPU, s |
|---|---|---|---|---|---|
| 0.2.0 | 630, 524, 674 | 1,425, 1,850, 1,526 | 124, 122, 124 | 147, 143, 143 | 63, 61, 58 |
| This change | 4.3, 3.3, 3.3 | 2,005, 46, 25 | 119, 157, 147 | 302, 307, 305 | 70, 68, 71 |

The median meets its target in every run, and p99 in two of three. Commits are still slower than in 0.2.0, which wrote many cursors as one record.

On the VM with 8 cores, `10000 100000 35 1000` has records of 1 KB. The builds alternated:

| Build | Delivery p50, ms | p99, ms | Commit p50, ms |
|---|---|---|---|
| 0.2.0 | 210, 378, 504 | 625, 3,018, 1,990 | 129, 128, 127 |
| This change | 10.0, 3.3, 5.6 | 6,401, 806, 4,756 | 190, 171, 179 |

Here p99 is worse than in 0.2.0 in two of three pairs. The backlog of the start lasted 20 to 24 s; in the last 6 s, p99 was 7-35 ms. An earlier run on a busy host gave 2.6; 9.3 s, against
0.8; 2.0 s for 0.2.0 two minutes later. One more run at 300,000 records/s of 100 B gave 0.6; 6.4 s and had caught up only at its end. Why 0.2.0 has a smaller backlog at the start was not found.

## What remains

- **The catch-up.** The benchmark creates its logs and starts at the full rate with five cold JVMs. On the VM, the compilers then take every core, the backlog reaches 10 s, and it is read partly from disk for 10 to 28 s, or longer on a busy host. That decides the
  p99 of a short run. The slow run on 32 cores has no timeline, so the same cause is only likely there.
- **Pauses.** The consumer's default G1 paused for 10-35 ms, and twice for 300 ms early in one run.
- One message for all entries of a frame could save at most the 11% of the loop that encodes pushes. It was not built.
- The read path stays for subscriptions that are behind, so the node has about 110 lines more.
