# BookKeeper under the same generator

## Problem

A ratio against BookKeeper means something only if both systems get the same records, schedule and
verification, and if BookKeeper is tuned. The earlier reference figures came from another harness.

## Driver

- A log is a chain of ledgers in one znode. A takeover recovers the last ledger while it creates the
  next, then swaps the chain by compare-and-set.
- Ledgers have three copies, one per zone, and commit on two. BookKeeper's rack-aware policy maps hosts
  to racks and cannot separate bookies on one machine, so a 20-line policy picks by bookie id. With
  only two zones available a new ledger gets two copies; that path has not been run.
- Appends and range reads use wire protocol 2. Tailing uses long polls, through a second client on
  protocol 3.
- In BookKeeper's favor: one ZooKeeper server, no truncation (it would mean rolling 4,000 ledgers a
  second through ZooKeeper), and client logging off.
- Against it: `journalMaxGroupWaitMSec=1` is tuned for throughput and slows a single append. The
  reference runs also forced `journalRemoveFromPageCache` back on after a failed `posix_fadvise`; these
  do not.

## Tuning

Three bookies and the clients on one 32-core VM that was shared with other work, at a load average of
10-17. 40,000 logs; 10 s of ramp, then 5 s at 200,000/s. One run each. The latencies are from the
progress lines, which stop near 1.2 s.

| Collector | Clients x I/O threads | Journals | Acknowledged per second | p99 per second |
|---|---|---|---|---|
| ZGC | 4 x 1 | 1 | 57,000-225,000 | about 1 s or more |
| ZGC | 8 x 1 | 1 | 146,000-367,000 | 184 ms or more |
| ZGC | 4 x 2 | 1 | 71,000-172,000 | about 1 s or more |
| G1, huge pages | 4 x 1 | 1 | 200,000 | 36-96 ms |
| **G1, huge pages** | **4 x 2** | **1** | **200,000** | **17-60 ms** |
| G1, huge pages | 4 x 2 | 2 | 200,000 | 16-295 ms |

*Wrong guess:* ZGC, which was best in the reference runs. It fell behind in all three runs here. ZGC
maps its heap as shared memory, for which this kernel has huge pages off; that is the likely cause,
but it was not isolated. The bold row is now the default.

## Figures

All on the same shared VM, through `bench/run-local --system bookkeeper`. They show that the driver
reproduces the reference figures; they are too noisy to quote as a ratio.

| Measure | Load average | Here | Reference |
|---|---|---|---|
| 100,000/s for 10 s, ZGC, 4 clients | 2 | p50 3.4 ms, p99 14.1 ms | p99 9.6 ms |
| The same with G1 on an oversubscribed machine | 35 | p50 22 ms, p99 4.6 s, still draining its warm-up | |
| CPU per record in the bookies | 2-35 | 41-73 us | 44 us |
| CPU per record in the clients | 2-35 | 28-50 us | 27 us |
| Disk bytes per payload byte per bookie | | 2.0-2.3 | 2.1 |
| Creating 40,000 logs | 2 | 5.6 s | 3.8 s, ledgers only |
| Idle takeover through the first append | 37 | p50 13 ms, p99 33 ms | p50 25 ms, p99 32 ms |
| 13,334 takeovers under 50,000/s | 39 | 32 s | 19-24 s under 98,000/s |
| One append at a time | 38 | p50 2.5 ms, p99 6.1 ms | |
| Reading back interleaved ledgers after 100,000/s | 2 | 2.4 MB/s | |

BookKeeper needs a long warm-up: with 5 s, the warm-up's own p99 at 100,000/s was 1.5 s. Use
`--warm-up 10s` or more when comparing.

## Bugs in the driver

| Symptom | Cause | Fix |
|---|---|---|
| 227 tailing readers stopped with "no such ledger" | Bookies do not know a ledger until its first entry arrives, and fail the long poll | Poll again after 200 ms |
| One reader stopped with "no such entry" | Not isolated. A long poll can reach a bookie that lacks the entry | The same retry |
| On separate machines, 12 of 24 writer processes failed before the run | The generator limited each initial open by `drainTimeout`, which that run had set to 3 s. All processes open at once against one ZooKeeper server, and the survivors needed up to 3.24 s. It was no fault of BookKeeper | Opens have their own limit of 2 minutes |
| 116 of about 2,500 tailed logs were unverified | Also `drainTimeout=3s`: a reader learns of a close only after its 2 s long poll | None; with the default of 30 s there were none |

The last two were checked on 12 cores of one machine with 9 bookies, 24 writer processes, 10,000 logs, readers and takeovers at
10,000 records/s: the opens took 3.9-4.5 s, and no record failed. `--zone` makes readers try their zone's bookie first, as
Puffin WAL's do.
