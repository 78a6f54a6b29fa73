# Figures of 0.4 on one machine

Topic: measurements. Date: 2027-01-10. Result: Against 0.3.1, the p99 is a quarter lower without faults and half through a zone loss, for a fifth less CPU time. The median and a mass takeover are slower.

## Problem and method

The manual's figures came from several commits and from busy machines, and some were those of 0.3. This entry measures the code of the release, which is called 0.4 below.
Fixes continued meanwhile, so series 1 and 2 ran eb854086, series 3 ran 7be95d4b, and series 4 and 5 ran 3010feb0. The next two sections are series 1.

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

## Through faults

These are `bench/run-scenario customer-zone-loss`, `customer-slow-disk` and `customer-restart`, without further flags. After three runs of each had given a mixed result, I scheduled three more of the first two.
In series 2, a zone loss and a slow disk ran in one job, so the wait is their sum. No run had a violation, an unverified log or a failed operation.

| Scenario | Series | Wait | p99 before | Worst 10 s p99 | Worst second | All logs writable |
|---|---|---|---|---|---|---|
| Zone loss | 2 | 53, 61, 7.6 | 11.5, 9.73, 4.86 | **30.3, 22.7**, 12.0 | 61.4, 70.7, 19.3 | 408, 369, 332 |
| | 3 | 497, 56, 9.7 | 66.6, 5.92, 5.05 | **479**, 14.3, 11.7 | 651, 23.2, 18.9 | 745, 283, 247 |
| Slow disk | 2 | 53, 61, 7.6 | 7.04, 8.64, 5.63 | 11.3, **28.3**, 10.1 | 36.1, 112, 37.6 | |
| | 3 | 925, 31, 3.8 | 7,078; 6.82; 5.50 | **Infinite**, 10.2, 8.64 | Infinite, 50.7, 52.5 | |
| Restart | 2 | 3.2, 20, 4.0 | | 10.2, **17.9**, 9.92 | 17.2, 31.4, 16.4 | |

The run with a wait of 925 s had a backlog before its fault, and 53,136 of its appends failed. No other run had a failed append.

Every run with a wait below 10 s met 15 ms. **The target is the median of the runs, and by that rule the zone loss misses it:** 18.5 over all six, and 14.3 without the run in which the host withheld a quarter of the CPU time.
The slow disk has 10.8, and the restart 10.2. The zone loss multiplies the p99 by 2.3 to 2.6 in those five runs, against a target of 1.5.

## The saturation probe during compaction

Commit 43443240 lets the probe run during compaction too. Series 3 alternated 7be95d4b with that commit's parent, 3e7ce3f7, so the two also differ in a few other fixes.
The first scenario is `customer-steady --node-capacity 2GiB --duration 20s` on the VM's disk.

| Measure | 3e7ce3f7 | 7be95d4b |
|---|---|---|
| On the disk: wait | 1,236; 138; 5.0 | 720, 0.6, 47 |
| p99 | Infinite, 8.06, 7.01 | 9,896; 7.07; 10.5 |
| Worst second | Infinite, 25.6, 10.3 | Infinite, 25.7, 37.4 |
| Failed appends | 175,136; 0; 0 | 5,677; 0; 0 |
| `customer-slow-disk`: wait | 598, 23, 78 | See above |
| Worst 10 s p99 | 758, 9.86, 10.7 | |
| Worst second | 1,835; 25.2; 37.6 | |

The first pairs measure only the host. The parent's first run on the disk exited with 1, because 24 logs stayed unverified; the tails that it reported had been overtaken by truncation.
The other pairs show no change of the p99 beyond the host's noise. The slow disk's worst second is higher in both of them, but eb854086 also ranged from 36 to 112.

## The sizing rule

Series 2 ran `customer-steady --warm-up 30s --node-capacity 2GiB` and `noisy-neighbor` in one job, with waits of 3.7, 18 and 1.2 s.

The three nodes used 32.1, 33.8 and 32.3 us per record, and the library 30.9, 33.1 and 31.2. The p99 was 5.09, 6.11 and 5.41.
That is about a sixth more CPU time than [on a busy machine](steady-tail-beside-bookkeeper.md#the-sizing-rule). A node's core thus carries about 90,000 records/s, not 100,000, and the rule now says so. A writer's core still carries 30,000.

## A noisy neighbor

| `bench/run-scenario noisy-neighbor` | Three runs |
|---|---|
| p99 of the small appends before the bulk writer | 5.82, 5.79, 6.05 |
| In the 8 s in which it starts | **13.6**, 8.16, 8.00 |
| Beside it, afterwards | 7.71, 7.42, 7.23 |
| The last row divided by the first | 1.32, 1.28, 1.20 |
| The bulk writer's MB/s, on disks of 125 MB/s | **45, 47, 48** |

The target of 1.5 is met. The price is that the bulk writer gets less than two fifths of the disks' rate.

## Overload

`bench/run-scenario overload --limit LIMIT` offers four times the measured capacity for 20 s. Series 2 ran it nine times with exit code 0, but I had cut the results off its output, so these are the repetitions in series 3 and 4.
No run had a violation or an unverified log, and no node was marked as down or full. The operations that failed, up to 24 per run, were truncations by fenced writers as far as the summaries show.

| Limit | Wait | Capacity, thousands/s | Goodput, % | Slowest takeover, s | Normal latency after, s | Nodes marked slow |
|---|---|---|---|---|---|---|
| CPU | 29, 3.7, 39 | 96, 139, 156 | 123, **81, 71** | 1.4, 1.2, 1.2 | 27, **over 30, 29 or more** | 0, 0, 0 |
| Network | 47, 7.1, 17 | 45.6, 45.7, 46.1 | 112, 106, 109 | 0.10, 0.11, 0.11 | 20, 23, 22 | 0, 0, 0 |
| Disk, 7be95d4b | 443, 6.3, 0.4 | 39.6, 43.5, 43.5 | 108, 99, 101 | 1.8, 1.8, 1.9 | 26, 25, 25 | **1**, 0, **1** |
| Disk, 3e7ce3f7 | 307, 7.4, 50 | 42.8, 43.2, 43.4 | 103, 104, 97 | 1.5, 1.5, 1.8 | 23, 27, 25 | 0, 0, 0 |

**With the CPU as the limit, goodput misses 90%.** It was 118,000, 113,000 and 111,000 records/s, so the percentages differ by the measured capacity. The last run already had a backlog at half of its capacity, before the overload.
The 10 s that measure the capacity may thus overstate what the nodes sustain. That was not verified.

**With the disk as the limit, a healthy node was marked slow in two of three runs** (KI-381), after which the controller moved partitions 13 and 10 times. The commit before the probe's change had no such run.
Those two rows are from different VMs, and three runs each do not prove a regression.

## Backup

Series 4 ran [the manual's command](../docs/operate/backup.md#figures), after most of the VM's memory had been touched once.

| Measure | Three runs |
|---|---|
| Wait | 28, 2.3, 3.7 |
| The appends' p99 before the backup | 6.25, 5.21, 4.65 |
| During its first copy | **15.3, 9.86, 8.69** |
| With the backup | 5.57, 4.78, 4.24 |
| After it | 5.10, 4.47, 3.78 |
| With the backup, against the mean of before and after | -2%, -1%, +1% |
| The same, against the later phase alone | +9%, +7%, **+12%** |
| Age of the watermark, p99, s | 3.29, 3.30, 3.25 |
| First copy, MB/s | 273, 298, 473 |
| Restore: MB; seconds with the command's start | 689, 683, 816; 8.0, 7.6, 6.5 |
| Restore, MB/s | **86, 90, 125** |

Those restores are so small that the command's start weighs heavily. Series 5 therefore had one run without `--instance-cores` and `--no-idle-consumer`, with a wait of 1.1 s. It restored 3,349 MB in 13.6 s, or 246 MB/s.
With that idle consumer and shared cores, the appends' p99 was 4.80 before, **5.86** with the backup and 4.64 after it, which is 24% more. It was 7.43 in the phase just after the first copy.

## Highest rate

Series 4 ran these on the VM's one disk, with three nodes, one writer and 40,000 logs. 0.3.1 preceded 0.4 in each job at 400,000 records/s, and the other two rates shared a job. There was no violation.

| Measure | `peak --rate 400000`, 0.3.1 | The same, 0.4 | `peak --rate 550000`, 0.4 | 200,000/s with 3 s of retention, 0.4 |
|---|---|---|---|---|
| Wait of the job | 24, 0.7, 12 | The same | 3.6, 0.3, 0.8 | The same |
| Acknowledged, thousands/s | 379, 400, 400 | **341**, 400, 400 | **355, 516**, 550 | 200 in each |
| Failed appends | 102,529; 0; 0 | **851,154**; 0; 0 | 4,681,833; 297,697; 0 | 0, 0, 0 |
| p50 | 25.9, 3.54, 3.77 | 84.5, 2.30, 2.59 | 492, 23.2, 2.99 | 3.42, 2.24, 2.46 |
| p99 | Infinite, 8.45, 31.9 | Infinite, 4.16, 5.12 | Infinite, infinite, 39.4 | **37.4, 22.7, 39.2** |
| Nodes' CPU time | 9.89, 8.11, 7.93 | 11.2, 6.36, 6.94 | 10.6, 6.79, 5.80 | 14.4, 10.2, 11.1 |
| Library's CPU time | 6.81, 6.05, 6.04 | 7.60, 4.99, 5.39 | 7.31, 5.11, 4.88 | 7.59, 5.08, 5.85 |

The first round needed more CPU time per record in both versions, so the host's cores were probably slower then.
At 200,000 records/s, most seconds had a p99 of 3.4 to 5.7. The slow ones were mostly the last three or four, when the disk's mean write time rose to between 0.5 and 1.1 ms.

Because 0.3.1 had [a p99 of about 4](costs-0.3.1.md) at that rate, series 5 alternated the two versions with `custom --rate 200000 --warm-up 8s --duration 10s --set finalCheck.logFraction=0.02`. No append failed.

| Measure | 0.3.1 | 0.4 |
|---|---|---|
| Wait | 126, 10, 0.1 | 63, 0.1, 1.1 |
| p50 | 7.68, 2.22, 2.14 | 4.09, 2.24, 2.22 |
| p99 | 156, 4.74, 4.22 | 11.6, 4.16, 4.03 |
| Highest mean write time of a second | 2.9, 0.2, 0.1 | 0.3, 0.1, 0.1 |
| Nodes' CPU time | 12.4, 11.3, 11.0 | 12.9, 11.0, 11.0 |

That shows no regression. In both versions, the p99 follows the disk's write time.

The manual's figures of 0.3 for `cpu`, `many-logs` and a slow path were not measured again, and left it.

## Targets

| Target | Result |
|---|---|
| A third of BookKeeper's CPU time | Met: 0.30 |
| Half of BookKeeper's steady p99 and p99.9 | **Missed:** 0.61 and 0.94 |
| A p99 of 15 ms through a zone loss | **Missed** by the median of six runs, 18.5. Met in both runs on a quiet host |
| At most 1.5 times the p99 before the loss | **Missed:** 2.3 to 2.6 |
| 15 ms through a slow disk, and through a restart | Met by the medians, 10.8 and 10.2. Three of nine runs missed it, on a busy host |
| One Python process appends 12,000 records/s | [Met](gateway-speed.md#the-final-client-on-an-idle-machine) |
| A bulk writer raises the others' p99 by at most half | Met: by 20% to 32%. Its start raised it by 134% in one run |
| Goodput above 90% at four times the capacity | Met for the disk and the network. **Missed** for the CPU: a median of 81% |
| Takeovers succeed under overload | Met: within 2 s |
| No healthy node is replaced under overload | Met for the CPU and the network. **Missed** for the disk |
| A recovery point of 5 s, and an upload of 200 MB/s | Met |
| The appends' p99 within 10% with a backup | Met once it has caught up, on cores of its own. **Missed** during its first copy, and in one run with shared cores and an idle consumer |
| A restore of 200 MB/s | Met for 3.3 GB, in one run. **Missed** for 0.7 GB |
