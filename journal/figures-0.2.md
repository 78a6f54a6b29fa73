Superseded in part: these figures are of earlier builds, and [the manual](../docs/reference/performance.md) has the current ones.

# Figures of 0.2 on one machine

The machine had 32 AMD EPYC vCPUs, 125 GiB and one ext4 disk, and the names are scenarios of `bench/run-scenario`.
Each section used a fresh VM. Latencies are the worst
10 s p99 in ms, CPU is in us per record, and "wait" is the seconds that the vCPUs waited for the host. No run found a violation.
Values are in the order of the runs.

## 5cb4566 alternating with ca428c9c

No append or operation failed, and no log was unverified. Each version ran its own generator, so the eden differs: 512 and 1,280 MiB.

| Measure | 5cb4566 | ca428c9c |
|---|---|---|
| Wait, all four scenarios | 2.6, 1.7, 2.7 | 0.6, 0.6, 3.0 |
| `cpu`: latency | 4.35, 3.87, 3.89 | 4.61, 4.00, 4.70 |
| p50 | 2.14, 1.95, 1.98 | 2.33, 2.19, 2.37 |
| Node CPU | 11.7, 11.4, 11.4 | 8.89, 8.40, 8.90 |
| Library CPU | 6.64, 6.00, 6.10 | 4.86, 4.69, 5.22 |
| `idle-takeover`: p50 | 4.01, 4.19, 3.89 | 5.09, 3.44, 4.22 |
| p99 | 9.98, 9.54, 9.86 | 11.5, 8.77, 9.86 |
| `single-append --warm-up 3s --duration 4s`: p50 | 0.591, 0.595, 0.563 | **0.751, 0.751, 0.811** |
| p99 | 1.31, 1.35, 1.28 | **1.77, 1.76, 1.83** |
| Node CPU | 934, 895, 820 | 1,512, 1,380, 1,607 |
| `tailing --warm-up 6s --duration 10s`: latency | 3.65, 3.15, 3.69 | 3.49, 3.20, 3.87 |
| Delivery p50 | 3.73, 3.42, 3.76 | 2.96, 2.81, 3.04 |
| Delivery p99 | 6.01, 5.47, 6.43 | 6.24, 5.66, 6.72 |
| Node CPU | 29.3, 26.4, 28.8 | 28.8, 27.5, 29.5 |
| Library CPU | 17.7, 15.5, 17.6 | 13.9, 13.3, 14.0 |

## Faults: 444716e8

No append or operation failed, and no log was unverified. [fault-latency.md](fault-latency.md) ends with the runs of `zone-kill`, `zone-pause`
and `rolling-restart`, on fbcf68eb. On the disk, their latencies were 11.8-11.9, 9.9-13.4 and 10.7 ms, and all logs were writable after 0.6-1.2 s (`zone-kill`) and 0.52-0.55 s (`zone-pause`).

| Measure | `slow-disk` | `rolling-deploy` |
|---|---|---|
| Wait | 38, 37, 6 | 201, 23, 27 |
| Latency | 12.7, 10.6, 9.60 | 37.1, 9.47, 9.54 |
| Worst second's p99 | 33, 22, 15, always the slow disk's first second | 79, 15, 24 |
| p99 of all appends, moved logs included | 9.0, 8.7, 7.8 | 672, 434, 463 |
| Delivery p99 | 93, 836, 281 | 836, 451, 614 |
| Takeover through the first append: p50 | 13, 14, 13 | 1,270, 1,049, 1,106 |
| p99 | 127, 204, 170 | 2,097, 1,712, 1,688 |
| Latency of three runs on earlier code | 10.1, 9.2, 9.3 | 16.3, 17.3, 21.9 |

## Highest rate: 444716e8

Each run measured 10 s and acknowledged the offered rate without a failure. The waits were 0.4 to 1.5 s for two scenarios.

| Scenario | Latency | p50 | Node CPU | Library CPU |
|---|---|---|---|---|
| `peak` at 550,000 | 5.89, 4.67, 7.49 | 2.88, 2.73, 3.28 | 8.26, 8.09, 8.75 | 5.20, 5.08, 5.47 |
| `peak` at 650,000 | 5.89, 9.34, 10.2 | 2.83, 3.23, 3.55 | 7.36, 7.58, 7.89 | 4.88, 5.10, 5.21 |
| `peak-tls` at 450,000 | 5.73, 5.57, 5.38 | 2.91, 2.90, 2.94 | 11.2, 11.1, 11.1 | 6.84, 6.94, 6.94 |
| BookKeeper at 100,000 | 7.07, 6.85, 6.66 | 2.30, 2.13, 2.21 | 58.2, 54.8, 55.9 | 42.6, 41.8, 43.0 |

## 5cb4566 alternating with 444716e8

The first `single-append` and `many-writers` of 5cb4566 waited 121 s together. Every other group of one to five runs waited 0.3 to 5.4 s.
Only `many-logs` had failures.

| Measure | 5cb4566 | 444716e8 |
|---|---|---|
| `single-append`: p50 | 0.871, 0.575, 0.567 | 0.663, 0.599, 0.551 |
| p99 | 1.58, 0.955, 0.983 | 1.46, **1.27, 1.18** |
| Node CPU | 1,131, 664, 679 | 1,024, 846, 796 |
| `many-writers`: latency; node CPU; library CPU | 6.05; 359; 325 | 4.64; 325; 265 |
| `hot-log`: records/s; latency | 69,302; 1.60 | 70,057; 1.50 |
| Node CPU; library CPU | 14.5; 4.21 | **25.4; 8.18** |
| `large-records`: p50; p99; node CPU | 6.11; 14.5; 4,769 | 4.80; 10.0; 5,131 |

| One run of 444716e8 | Acknowledged/s | Latency | Node CPU | Notes |
|---|---|---|---|---|
| `many-logs` | 265,178 | Infinite | 19.2 | p50 1,008 ms, 2,600,503 failed appends |
| `mixed-sizes` | 200,026 | 5.41 | 28.4 | Delivery p99 8.45 ms |
| `bulk-writer` | 200,835 | 6.50 | 28.9 | Delivery p99 13.7 ms |
| `peak` at 800,000, 10 s | 800,308 | 25.7 | 6.57 | One second had a p99 of 210 ms in `window+disk` |
| BookKeeper at 125,000, 10 s | 125,142 | 7.49 | 50.8 | This lowers the ratio from 5.5 to 4.4. No higher rate was run |

The worst 1 s p99 of the small appends was 11.0 ms in `mixed-sizes` and 11.5 ms in `bulk-writer`; the large appends' p99 was 15.4 and 6.6 ms.
The p50 was 4.3 ms for `peak` at 800,000, and 2.4 ms for BookKeeper at 125,000.

The single append's p50 is 0.16 to 0.25 ms above 5cb4566's in the short runs, and equal in the full ones. That suggests a longer JIT warm-up,
but the cause was not isolated. 6ecc572 was not run again.

## Earlier code

53c42445 and c4fb84d8 have a `SendPolicy` bug that always deferred zone a; 571f6d56 fixed it.

### Faults and reads: 53c42445

| Scenario | Wait | Result | Slowest mean disk write, ms |
|---|---|---|---|
| `zone-pause` | 22 | 9.2 before, 45 paused, 291 after | 8.6 |
| `slow-disk` | 1 | 352 | 5.7 |
| `rolling-deploy` | 4 | 2,179 | 11.5 |
| `rolling-restart` | 190 | 5,308. Exit code 1: c1 and c2 failed to restart within the load. Tails truncated, 4,203 logs unverified | 15.9 |
| `run-reads` | 13 | Replay 119 MB/s, repair 217 MB/s; worst live 1 s p99 17 and 35 ms, and 420 ms after the fill | |

### 5cb4566 alternating with c4fb84d8

| Measure | 5cb4566 | c4fb84d8 |
|---|---|---|
| Wait, both scenarios | 158, 3, 43 | 19, 6, 36 |
| `cpu`: latency | 5.09, 4.29, 6.62 | 4.22, 3.82, 4.29 |
| Node CPU | 11.3, 11.3, 11.4 | 10.0, 9.43, 10.4 |
| Library CPU | 6.25, 6.13, 6.35 | 5.25, 5.01, 5.44 |
| `zone-kill`: before the fault | 860, 53, 5,800 | 7.3, 138, 8.9 |
| While down | 85, 54, 1,319 | 42, 37, 34 |
| After the return | 29, 15, 21 | **201, 155, 111** |
| Restart until serving, s | 6.5, 5.7, 5.5 | **10.0, 8.2, 10.3** |
| Node CPU | 30.3, 28.7, 28.6 | **37.1, 35.8, 34.5** |
| All logs writable, ms | 705, 397, 827 | 569, 573, 696 |
| Replay p99, s | 20.6, 20.2, 18.9 | 2.8, 2.4, 2.4 |
| Failed appends | 20, 0, 0 | 0, 0, 0 |
| Failed operations | 11, 10, 10 | 0, 0, 0 |
| Unverified logs | 8, 2, 0 | 0, 0, 0 |
| Exit code | 1, 1, 0 | 1, 0, 1: the restart outlasted the shortened load |

### 6ecc572 alternating with 842a1aab

| 200,000 records/s | 6ecc572, 10 s, its own `bench/run-local` | 842a1aab, 20 s |
|---|---|---|
| Wait | 0.2, 1.5 | 2.1, 0.4, 1.5 |
| Acknowledged/s | 188,079; 178,022 | 200,033; 200,038; 200,035 |
| Latency | 8,651; 9,306 | 4.96, 4.64, 4.99 |
| Failed appends | 11,515; 29,432 | 0, 0, 0 |
| Node CPU | 22.6, 21.3 | 12.4, 12.3, 13.1 |
| Client CPU with the generator | 8.7, 10.2 | 8.4, 8.4, 8.9 |

The first run of 6ecc572, through the new `bench/run-summary`, reached a 55 s timeout without a result.
On 842a1aab, `peak --duration 10s` acknowledged 560,193 records/s at p50 169 ms, with 4,141,318 failed appends and a node CPU of 6.97.
`idle-takeover` had p50 3.85 ms and p99 8.77 ms.

Not run, for lack of time: `peak` at 500,000, TLS, BookKeeper, `many-logs`, `many-writers`, `tailing`, `hot-log` and `single-append`.

## Against the first version

`bench/run-local --logs 40000 --rate 200000 --warm-up 8s --duration 10s --set finalCheck.logFraction=0.02`, alternating on one idle 32-vCPU VM.

| Commit | Acknowledged records/s | p99, ms | Failed records |
|---|---|---|---|
| 6ecc572 | 131,000; 177,000; 173,000 | Unbounded; 9,568; 10,027 | 521,198; 68,017; 75,971 |
| 36e6aec4 | 200,000 in each | 4.8; 4.8; 4.5 | 0 |

## Replay and repair

These are single runs of three nodes and their clients on one 32-core AMD EPYC VM with one disk, on 20 or 32 of its cores. Each node also
takes 100,000 appends/s to 3,334 other logs. The time in parentheses is their p99 in the worst 10 s, or over the whole of a shorter phase.
Its target is 15 ms, and misses are bold. Some runs had [another number of read threads](repair.md#unsorted-records-and-the-depth-of-the-disk-queue).

```sh
bench/run-reads replay repair --megabytes 10000 --cache-size 1900MiB --node-capacity 24GiB --record-bytes 100
```

| MB/s for 3,334 interleaved, skewed logs | Target | 1 GB, 190 MiB cache | 10 GB, 1,900 MiB cache |
|---|---|---|---|
| `replay` from one node, 1 KB records | 500 | 732 (10 ms) | 1,371 (6.3 ms) |
| `replay`, 100 B | 200 | 443 (14 ms); 334 (**82 ms**) in a run with a disk stall | 1,220 (6.9 ms) |
| `repair` of an empty node, 1 KB | 400 | **147 and 156 (17 and 21 ms)** | 893 (6.6 ms) |
| `repair`, 100 B | 200 | **145 (17 ms)** | 723 (**30 ms**; the median second has 7 ms) |
| `repair-with-replay`, 1 KB | Both progress | | 520 and 799 (8.0 ms) |

The small cache holds under 2 s of the live logs, which keep up to 13 s and are [not sorted](../docs/internals/storage.md#how-it-works). Repair spends 6 to 8 s on them, at one
disk request per record. That time does not grow with the long-lived data. With a cache of 1,500 MiB, 3 GB of 1 KB records are repaired at 542 MB/s (8.9 ms).

| Measurement | Result | Command |
|---|---|---|
| 40 cold replays of 100 B records during a repair | 532 MB/s (**17 ms**); no replay waits over 0.23 s for a page. The repair takes 12 s, with a scrub running too | `bench/run-reads repair-with-replay scrub --logs 40 --skew 1 --megabytes 1200 --cache-size 230MiB --record-bytes 100` |
| A lost zone's longest replay, 3 s of retention; target 2 s | 0.8 s (12.5 ms) | `bench/run-summary --workload workloads/zone-loss-3s.yaml --logs 3334 --rate 100000 --processes 3 --duration 30s --fault pause:a@20+9` |
| The same with 60 s; target 10 s | 2.5 s (13.4 ms) | The same with `zone-loss.yaml --duration 73s --fault pause:a@60+12 --node-capacity 24GiB` |
| Delivery to tails, three runs | p50 2.4-2.6 ms, p99 4.3-5.4 ms | `bench/run-scenario tailing --warm-up 8s --duration 6s` |

Loopback has neither jitter nor a bandwidth limit; replay on separate machines is slower.

## One store

The scenarios and options are those of `bin/bench-storage`.

[sorted-runs](sorted-runs.md#store-figures-at-two-sizes) has the rates of replay and repair.
These are single runs on a shared 32-core VM, `resume` on its disk and the others on tmpfs:

| Measure | Scenario and options | Result |
|---|---|---|
| Disk bytes per payload byte, short-lived | `short -Dcache=1GiB -Drate=100000 -Dwrite=5GiB` | 1.06 |
| The same with 400,000 logs | `short -Dlogs=400000 -Drate=150000 -Dwrite=6GiB` | 1.06 |
| The same with 100 B records | `short -DpayloadBytes=100 -Dcapacity=1GiB -Dcache=1GiB -Dwrite=700MiB` | 1.57 |
| Disk bytes per payload byte, long-lived | `restart -Dcapacity=26GiB -Dcache=200MiB -Drate=100000 -Dwrite=4000MiB` | 2.10 |
| Appends refused after a full store's largest log is truncated | `resume -Dcapacity=1GiB -Dwrite=500MiB -Dcache=200MiB -Drate=200000` | For 0.19 s |
| The same at ten times the size | `resume -Dcapacity=10GiB -Dwrite=5000MiB -Dcache=2000MiB -Drate=200000` | None |

With `bench/run-endurance deleted-logs` on a shared 32-core VM, a node's live heap is 31 MB after 300,000 created and deleted logs,
55 MB after a million, and 30 MB after a restart, which takes 7.5 s.
