The first sections are superseded in part by [prefix-release](prefix-release.md) and by [the runs of the finished code](#the-finished-code).

# Figures of 0.3 on one machine

2027-01-08

## Problem and method

The manual still had the figures of 0.2.0 (9ff66016), although several of the node's mechanisms [were deleted](node-deletions.md) since.
The commits alternated, 0.2.0 first, both under the new `bench/run-summary`, with the commands of [the manual](../docs/reference/performance.md).
Each of the three VMs was fresh and had 32 AMD EPYC vCPUs. Latencies are in ms, CPU is in us per record, and "wait" is the seconds that the vCPUs
waited for the host. "inf" is an infinite percentile. Values are in the order of the runs. No run found a violation or left a log unverified.

## Conclusions

- **Better:** writers leave a slow path after 1 to 2 s, and the nodes need 27 to 31% less CPU time at 400,000 records/s.
- **Worse:** the p99 at 400,000 records/s, in each pair; the second after the faults end, in each pair; and the behavior on a disk that slows down.
- **No gain:** CPU time at 250,000 records/s, and 400,000 logs, which overload the new commit in three runs and 0.2.0 in two.

## First VM: a slow path with a zone down, then `peak --rate 400000`

No append or operation failed.

| Measure | 9ff66016 | 6aa37f09 |
|---|---|---|
| Wait, both scenarios | 31.3, 0.9, 13.7 | 6.5, 15.9, 3.5 |
| p99 of 0-3 s, no fault | 9.41, 5.82, 7.33 | 6.59, 7.13, 7.07 |
| p99 of 3-9 s, zone down | 38.9, 13.0, 17.2 | 21.6, 24.7, 17.7 |
| p99 of 9-20 s, slow path too | 21.5, 20.7, 21.2 | 19.1, 9.15, 19.1 |
| p99 of 20-21 s, faults ended | 16.5, 10.7, 19.2 | **25.7, 19.6, 59.1** |
| All logs writable | 166, 105, 188 | 158, 234, 237 |
| p99.9 of all appends | 63.2, 27.5, 36.4 | 55.3, 56.6, 66.6 |
| Maximum of all appends | inf, inf, inf | 623, inf, inf |
| Node CPU; library CPU | 68.0, 62.1, 66.5; 38.6, 35.7, 38.3 | 66.0, 65.4, 67.8; 40.9, 40.0, 38.5 |
| `peak`: p99 | 4.51, 4.74, 4.45 | **7.58, 7.13, 6.14** |
| p50 | 2.65, 2.72, 2.67 | 3.07, 3.23, 2.94 |
| Node CPU | 10.1, 10.1, 10.2 | 7.34, 7.34, 6.99 |
| Library CPU | 5.23, 5.81, 6.05 | 4.68, 4.76, 4.63 |

The infinite maxima are explained in [bench-scripts](bench-scripts.md). The p99 of each second of the fault scenario was:

```text
9ff66016  9.86 9.6 8.16 53 24.7 9.98 9.54 9.41 8.45 22.3 21.6 21.1 21.4 21.2 21.5 21.8 21.6 21.5 21 20.9 16.5
9ff66016  6.11 5.6 5.63 23.3 8.32 6.78 6.33 6.46 6.88 21.2 20.7 20.9 20.5 21 20.6 20.9 20.6 20.9 20.6 20.7 10.7
9ff66016  7.49 7.13 7.39 28.3 20 8.45 8.45 7.97 9.66 22.4 21.2 21 21.2 21.1 21.6 21.2 21.2 21 21 20.9 19.2
6aa37f09  6.33 6.94 6.4 40.7 26.2 8.7 8 8.16 9.02 21.6 20.6 7.23 12.2 7.93 7.04 7.29 7.01 8.06 6.59 6.21 25.7
6aa37f09  7.13 7.2 7.13 45.1 23.2 8.83 8.45 8.32 8.32 20.6 7.58 12.5 7.58 7.62 6.43 7.87 7.9 7.97 6.94 7.36 19.6
6aa37f09  7.55 6.91 6.69 29.3 16.1 9.92 8.1 7.65 9.21 21.6 20.7 6.91 6.27 9.98 7.81 6.97 6.97 7.2 6.66 6.21 59.1
```

## Second VM: `cpu`, then `many-logs`

| Measure | 9ff66016 | 1361144b |
|---|---|---|
| Wait, both scenarios | 1.0, 6.6, 0.6 | 1.1, 1.6, 0.7 |
| `cpu`: p99 | 4.35, 4.64, 4.38 | **1,851, 266**, 5.02 |
| p50 | 2.29, 2.61, 2.35 | 2.75, 2.43, 2.64 |
| First second with a p99 above 50 ms | None | 7, 9, none |
| Failed appends | 0, 0, 0 | **12,009**, 0, 0 |
| Node CPU | 9.36, 9.07, 8.98 | 8.96, 8.91, 9.19 |
| Library CPU | 4.92, 5.48, 5.14 | 5.24, 5.01, 5.23 |
| `many-logs`: acknowledged/s | 246,486; 244,570; 400,260 | 239,746; 241,932; 262,147 |
| p50 | 971, 1,008, 3.95 | 799, 934, 338 |
| p99 | inf, inf, 22 | inf, inf, inf |
| Failed appends | 1,324,909; 1,329,743; 0 | 1,645,857; 1,437,799; 1,176,280 |
| Node CPU | 21.0, 21.1, 15.7 | 18.4, 19.9, 17.6 |
| Library CPU | 10.5, 11.0, 6.17 | 8.52, 7.38, 6.97 |

## Third VM: `cpu` again, with the disk's write times

The second VM's output did not include write times, so `cpu` was repeated to locate the stall. Here both commits stalled in every run.

| Measure | 9ff66016 | 1361144b |
|---|---|---|
| Wait | 0.3, 0.1, 0.2 | 0.1, 0.1, 0.1 |
| Acknowledged/s | 240,700; 248,041; 241,748 | **204,196; 199,337; 192,623** |
| Failed appends | 35,944; 20,488; 74,226 | **272,764; 345,409; 414,206** |
| p50; p99 | 32, 14, 31; inf, 3,228, inf | 87, 107, 87; inf, inf, inf |
| First second with a p99 above 50 ms | 3, 2, 2 | 2, 2, 2 |
| Mean write time: first sample | 0.1, 0.1, 0.1 | 0.1, 0.2, 0.1 |
| Highest sample | 6.9, 7.7, 6.6 | 7.9, 11.4, 7.8 |
| Last sample | 0.6, 0.8, 0.2 | **6.0, 7.5, 7.8** |
| Node CPU | 9.56, 8.05, 9.63 | 8.34, 8.47, 8.77 |
| Library CPU | 4.97, 4.49, 5.05 | 4.76, 4.80, 4.95 |

The stall begins when the write time rises, as on a volume that [slows down above 12 GB](disk-footprint.md). With 0.2.0 the write time falls again within the run;
with the new commit it does not. The probable cause is the larger footprint since the [deletion of watermarks](node-deletions.md#what-the-deletions-cost).
That was not isolated, and the footprint was not recorded. `many-logs` writes faster to the same disk, so its overload may be the disk's too.

## Not measured again

These scenarios were not run, so their [figures of 0.2](figures-0.2.md) left the manual: `peak-tls`, `many-writers`, `idle-takeover`, `single-append`, `hot-log`, `large-records`,
`tailing`, `zone-kill`, `zone-pause`, `rolling-restart`, `slow-disk`, `rolling-deploy`, `mixed-sizes` and `bulk-writer`. Neither was BookKeeper.

## The finished code

2027-01-08, 21:28 to 22:08, on two more fresh VMs. The commits alternated, the older one first, and every run is listed. Each run exited with 0 and had no violation,
unverified log or failed operation. Later commits changed recovery, a node's start and one line of `AppendStream`, and were not measured.

- **Worse than 0.2.0:** 550,000 records/s, the p99 at 400,000 in each pair, the first second of a zone loss, and the time until its logs are writable.
- **Better than 0.2.0:** a slow path after its first 1 to 2 s, and the nodes' CPU time at 400,000 records/s, by 27 to 34%.
- **The earlier headline did not repeat.** The p99 at 400,000 records/s was [4.6 to 5.8 ms](prefix-release.md#result) in 14 s runs, and is 7.7 to 14 ms in these 20 s runs on a busier host.
- **Without truncation, the p99 at 100,000 records/s equals BookKeeper's**, with 19 to 35% less node CPU time.

### Against 0.2.0

Each run was the manual's fault scenario, then `peak --rate 400000`, then `peak --rate 550000 --duration 14s`. Both commits ran under the new `bench/run-scenario`, with `--home`.
The host was busy. The first fault run of 9ff66016 had a backlog of 5 s before any fault, so it does not show the effect of the zone loss.

| Measure | 9ff66016 | 79a94b30 |
|---|---|---|
| Wait, all three scenarios | 390, 29, 67 | 72, 31, 65 |
| Faults: failed appends | 0, 0, 0 | 0, 0, 0 |
| p99 of all appends | 4,227; 21.1; 22.4 | 30.1, 28.7, 19.6 |
| p99 of the zone loss's first second | 4,981; 28.3; 29.7 | **81.9, 57.1, 54.5** |
| Highest p99 of the 3 s after the faults | 31.6, 14.7, 28.9 | 24.7, **63.7**, 23.0 |
| All logs writable | 938, 138, 115 | 436, **169, 255** |
| Node CPU; library CPU | 69.2, 67.2, 71.0; 37.2, 38.2, 41.9 | 66.5, 62.3, 67.4; 42.9, 39.5, 45.0 |
| 400,000/s: failed appends | 0, 0, 0 | 0, 0, 0 |
| p50 | 2.83, 2.51, 3.02 | 3.04, 2.75, 2.90 |
| p99 | 5.98, 4.45, 7.46 | **8.83, 7.65, 14.0** |
| Worst 10 s p99 | 6.59, 4.80, 8.45 | **21.8, 9.21, 34.6** |
| Worst 1 s p99 | 13.3, 8.96, 12.9 | **50.2, 18.6, 141** |
| Node CPU; library CPU | 10.5, 9.39, 11.0; 6.23, 5.24, 6.55 | 7.16, 6.81, 7.26; 5.21, 4.95, 5.08 |
| 550,000/s: acknowledged/s | 549,985; 549,965; 550,001 | **461,086**; 549,977; **355,134** |
| Failed appends | 0, 0, 0 | **1,346,143**; 0; **3,381,867** |
| p50 | 3.26, 3.41, 3.58 | 8.64, 3.58, 692 |
| p99 | 14.7, 9.21, 8.32 | **inf, 20.2, inf** |
| Highest mean write time of a second | 0.4, 0.3, 0.4 | 44.4, 0.4, 8.2 |
| Node CPU; library CPU | 8.56, 8.86, 9.17; 5.48, 5.52, 5.57 | 7.04, 6.21, 9.19; 5.41, 4.48, 6.77 |

In both overloaded runs the disk slowed down, which it never did under 0.2.0. Whether that is the cause, or an effect of a
[saturated loop](prefix-release.md#what-remains-550000-recordss) whose late checkpoints keep more files, was not isolated. At 400,000 records/s the write time stayed at or below 0.3 ms,
so the disk does not explain those slow seconds. They were not traced.

This is the p99 of each second of the fault scenario. The zone is lost at second 3, the path slows at 9, and both faults end at 20.

```text
9ff66016  5734 5734 5341 4981 4817 4047 3277 2589 1802 1040 266 26.2 24.3 25.3 25.3 25.9 24.7 25.6 23.8 25.1 31.6 25.1 20.9
9ff66016  7.84 9.28 8.26 28.3 20.1 7.84 7.55 7.29 9.28 23.2 21.2 21.9 21.8 21.8 21.4 21.9 21.2 21.6 21 21.2 14.7 9.34 6.66
9ff66016  9.6 9.79 6.85 29.7 40.4 8.64 20.6 9.47 9.47 22.5 22 22.7 22.8 22.9 21.8 22.9 21.6 22.5 22.7 22.4 28.9 11.2 12.6
79a94b30  12.3 12.3 8.13 81.9 49.2 8.83 8.38 8 8.77 35.1 6.97 15.7 11.1 8.77 7.17 7.39 8.96 9.21 8.83 9.09 24.7 16.3 13.6
79a94b30  7.65 6.27 5.18 57.1 20.7 7.04 6.01 6.82 7.81 18.9 6.91 6.88 5.76 12.9 7.58 6.27 7.84 6.66 7.17 6.17 32.4 28 63.7
79a94b30  13.7 8.96 9.09 54.5 23 7.49 7.07 7.52 7.71 24.2 20.5 7.26 6.66 8 8.26 7.04 6.05 6.94 6.53 7.62 23 11.1 6.53
```

### Against the first version

Each commit ran its own `bench/run-local --logs 40000 --rate 200000 --warm-up 8s --duration 10s --set finalCheck.logFraction=0.02`. Both truncate every 10 s and retain 3 s.

| Measure | 6ecc572 | 25c2bcf5 |
|---|---|---|
| Wait; for 25c2bcf5, with the next table's runs | 0.5, 0.2, 0.1 | 9.9, 4.4, 6.7 |
| Acknowledged/s | 141,035; 194,793; 192,420 | 200,075; 200,045; 200,065 |
| Failed appends | 295,110; 16,846; 31,283 | 0, 0, 0 |
| p50 | 2,277; 67; 86 | 2.38, 2.18, 2.59 |
| p99 | inf; 8,454; 8,913 | 4.61, 4.05, 6.34 |
| p99.9 | inf; 9,896; 9,961 | 19.2, 17.0, 20.1 |
| Node CPU | 32.8, 22.9, 19.8 | 11.5, 10.9, 11.9 |
| Client CPU with the generator | 13.4, 8.32, 8.27 | 8.79, 8.29, 9.48 |

### Against BookKeeper

These three loads followed each run of 25c2bcf5 above, with the manual's command. BookKeeper's driver does not truncate, so Puffin WAL ran with
`--set truncation.logFraction=0`, which the BookKeeper runs did not pass. No append failed.

| Measure | 25c2bcf5, 100,000/s | BookKeeper, 100,000/s | BookKeeper, 150,000/s |
|---|---|---|---|
| Acknowledged/s | 99,878; 99,889; 99,895 | 99,916; 99,901; 99,902 | 150,113; 132,006; 139,604 |
| p50 | 2.59, 2.48, 2.59 | 2.56, 2.38, 2.30 | 2.88, 3.69, 4.93 |
| p99 | 6.75, 6.91, 6.91 | 6.91, 6.72, 6.82 | 11.1; 3,686; 4,260 |
| p99.9 | 13.2, 17.7, 11.7 | 11.3, 11.5, 7.93 | 15.7; 4,817; 5,276 |
| Highest mean write time of a second | 0.4, 0.4, 0.4 | 0.2, 0.2, 0.2 | 0.4, 24.0, 35.8 |
| Node CPU | 48.3, 37.1, 38.2 | 59.6, 57.1, 56.6 | 47.4, 46.3, 44.0 |
| Library CPU | 31.1, 30.8, 31.5 | 44.3, 44.2, 43.8 | 34.9, 39.5, 39.2 |
| Disk bytes per payload byte, all nodes | 7.71, 7.91, 7.89 | 6.39, 6.36, 6.32 | 6.31, 6.27, 5.78 |

BookKeeper's two stalls began when the disk slowed down; before that, each second had a p99 below 12 ms. So 150,000 records/s is the limit of this disk without truncation,
and not necessarily BookKeeper's. Puffin WAL's higher rates rely on truncation and one writer process, so **they give no ratio against BookKeeper**.
Without truncation it writes more bytes than BookKeeper, and it was not run that way at 150,000 records/s.

`zone-kill`, `zone-pause`, `cpu` and `many-logs` were not run on these commits.

## After the iteration shares

9ff66016 and 3efdaa5a ran alternately on a dedicated 32-core VM. `peak` ran for 20 s on its disk, and `zone-pause` with TLS on tmpfs. No verification found a violation.

| Measure | 9ff66016 | 3efdaa5a |
|---|---|---|
| vCPU wait, s | 234, 13, 21 | 13, 8, 17 |
| `peak --rate 400000`: p99 | 5.31, 4.54, 4.61 | 7.81, 7.10, 17.8 |
| The same: worst second | 14.1, 11.6, 9.79 | 21.5, 14.7, 48.1 |
| The same: node CPU | 10.8, 10.2, 9.33 | 7.43, 6.60, 7.21 |
| `peak --rate 550000`: p99 | 11.5, 5.70, 5.15 | inf, 14.5, inf |
| The same: failed appends | 0, 0, 0 | 916,986; 0; 908,354 |
| The same: node CPU | 8.89, 7.89, 8.13 | 7.33, 5.79, 7.47 |
| `zone-pause`: worst 10 s p99 during the fault | 64.3, 9.54, 10.2 | 41.0, 14.1, 37.9 |
| The same: worst second | 96.8, 14.2, 17.4 | 69.1, 32.5, 142 |
| The same: moved logs writable | 1,491; 655; 1,139 | 2,048; 971; 1,360 |
| The same: replay p99 | 2,966; 2,097; 3,129 | 2,474; 1,442; 1,860 |

**On one machine, 0.2.0 has the higher peak rate and the lower p99, also in a zone loss.** Version 0.3 needs about 30% less node CPU at 400,000 records/s, replays sooner, and survives a further dead node.

An earlier pair of runs of 98d644d5 had a p99 of 4.61 and 4.74 at 400,000 records/s, against 8.77 and 3.42. It carried 550,000 at 37.1 and 6.94, against 15.6 and 10.8. A third pair collapsed on both commits, with over 1,200 s of vCPU wait.
The two commits of 0.3 were not alternated in `peak`, so these runs do not show whether the host or the code explains their difference.
