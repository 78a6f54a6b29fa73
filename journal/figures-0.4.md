# Figures of 0.4 on one machine

Topic: measurements. Date: 2027-01-10. Result: Against 0.3.1, the p99 is a quarter lower without faults and half through a zone loss, for a fifth less CPU time. The median and a mass takeover are slower.

## Problem and method

The manual's figures came from several commits and from busy machines, and some were those of 0.3. This entry measures the finished code, eb854086, which is called 0.4 below.

Each series had a fresh, otherwise idle VM with 32 AMD EPYC vCPUs and 128 GiB, on a shared host. The data was on tmpfs (`TMPDIR=/dev/shm`) unless a section says otherwise.
The versions or scenarios of a series alternated, and every run is listed, in order. Latencies are in ms, and CPU time is in us per record.
"Wait" is the time, in seconds, that the vCPUs waited for the host during the whole run.

## The main job

Each version ran its own `bench/run-local`, with the same flags and the same workload file. BookKeeper ran with 0.4's script and `--system bookkeeper`; it does not truncate.
The flags are those of `loopback-steady`: three servers, eight writers, skewed logs, records of 1 KB on average, a quarter of the logs tailed, and two takeovers a second.

```sh
bench/run-local --keep-logs --workload workloads/customer-3s.yaml --logs 3334 --rate 100000 --processes 8 \
  --warm-up 24s --duration 12s --set takeovers.rate=2 --set finalCheck.logFraction=0.02
```

Every run carried the whole rate, and had no failed append, failed operation, violation or unverified log.

| Measure | 0.4 | 0.3.1 (c3f8b563) | First version (6ecc572) | BookKeeper 4.18.2 |
|---|---|---|---|---|
| Wait | 0.3, 0.4, 0.4 | 4.9, 0.4, 0.3 | 0.5, 0.4, 0.4 | 13.8, 2.2, 5.1 |
| p50 | **1.19, 1.22, 1.24** | 0.97, 0.97, 0.89 | 1.40, 1.41, 1.38 | 2.13, 1.50, 1.53 |
| p99 | 2.27, 2.30, 2.53 | 2.98, 3.46, 3.22 | 5.41, 5.73, 5.50 | 7.81, 3.49, 3.79 |
| p99.9 | 6.59, 6.11, 6.59 | 7.87, 13.9, 10.5 | 9.34, 11.9, 10.2 | 14.1, 6.53, 6.98 |
| Delivery to a tail, p50 | **2.24, 2.29, 2.30** | 1.42, 1.45, 1.32 | 2.93, 2.94, 2.90 | 125, 99, 108 |
| The same, p99 | 3.57, 3.74, 4.29 | 4.61, 5.18, 4.86 | 8.96, 9.02, 8.77 | 1,507 in each |
| Takeover until its first commit, with the replay, p50 | 10.9, 11.0, 10.5 | 11.3, 11.6, 12.4 | 13.8, 13.6, 13.3 | 36.1, 31.9, 35.1 |
| Servers' CPU time | 29.0, 29.9, 30.1 | 36.4, 34.1, 33.2 | 38.9, 34.3, 33.3 | 105, 87.6, 88.4 |
| Library's CPU time | 24.7, 26.2, 26.8 | 32.1, 37.6, 38.6 | Not reported | 97.4, 97.8, 97.6 |
| Writers' CPU time, with the generator | 31.4, 33.3, 34.0 | 39.2, 44.9, 45.6 | 50.2, 50.7, 50.0 | 105 in each |

By the medians, 0.4 has 0.72 of 0.3.1's p99 and 0.78 of its CPU time in the servers and the library. Against BookKeeper, it has 0.61 of the p99, 0.94 of the p99.9 and 0.30 of the CPU time.

**The median is 0.3 ms higher than 0.3.1's, and a tail's median delivery 0.9 ms.** The [flush spacing](flush-spacing.md) trades such a delay for CPU time, and is the probable cause. These runs did not isolate it.

## A zone loss against 0.3.1

The two versions have [different zone proxies](zone-proxy.md), so this is `customer-zone-loss` with TLS but without a delay between the zones. Each version ran its own script.
No append or operation failed, and there was no violation. The latencies are those of the logs that keep their owner, except in the last row.

```sh
bench/run-scenario custom --nodes-per-zone 2 --logs 3600 --rate 108000 --processes 9 --warm-up 14s --duration 21s \
  --server-flag --tls --workload workloads/zone-loss-3s.yaml --set takeovers.rate=2 \
  --set finalCheck.logFraction=0.02 --set 'massTakeovers=[{at: 5s, lostZoneIndex: 0}]' --fault pause:a@5+10
```

| Measure | 0.4 | 0.3.1 |
|---|---|---|
| Wait | 0.9, 1.4, 8.1 | 1.5, 3.2, 1.6 |
| p50 before the loss | **1.29, 1.29, 1.34** | 0.90, 0.96, 0.93 |
| p99 before the loss | 3.06, 2.98, 3.21 | 4.48, 4.48, 4.35 |
| p99 of the loss's 10 s | 7.10, 7.46, 7.71 | 16.3, 16.2, 14.4 |
| p99.9 of those | 12.3, 14.0, 22.4 | 52.5, 35.3, 36.4 |
| p99 of its first second | 11.4, 13.9, 22.4 | 52.5, 35.3, 35.8 |
| p99 of the return's first second | 8.10, 7.97, 9.28 | 21.2, 31.6, 16.6 |
| Nodes' CPU time | 48.4, 47.5, 49.6 | 57.5, 59.0, 57.8 |
| Library's CPU time | 32.1, 31.8, 33.5 | 40.9, 41.4, 40.6 |
| Until all of the zone's logs are writable | **301, 287, 283** | 166, 209, 151 |
| p99.9 of all appends, with the moved logs | **102, 85.0, 82.4** | 66.0, 61.7, 49.4 |

**The lost zone's logs become writable about 0.12 s later than with 0.3.1.** That matches the known price of the [sliced responses](zone-loss-remainder.md) and of [the later changes](zone-loss-first-second.md) that protect the other logs.
