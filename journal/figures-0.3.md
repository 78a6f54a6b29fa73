Superseded in part by [prefix-release](prefix-release.md): `peak` and `cpu` were measured again.

# Figures of 0.3 on one machine

2027-01-08

## Problem and method

The manual still had the figures of 0.2.0 (9ff66016), although several of the node's mechanisms [were deleted](node-deletions.md) since.
The commits alternated, 0.2.0 first, both under the new `bench/run-summary`, with the commands of [the manual](../docs/performance.md).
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
