Superseded by [figures-0.2](figures-0.2.md).

# Figures of the release

## Problem

The documented figures were of 4b7cbfd, and several rested on one or two runs. Joins, recovery and placement have changed since. Do the figures
hold on f28451a, and did those changes cost anything? [Separate machines](cluster-tail-latency.md) have their own entry.

The method and the commands are those of [docs/performance.md](../docs/reference/performance.md). "Old" is 4f6eacd. Old and new alternated on an otherwise idle
32-vCPU VM. A number in parentheses is the CPU seconds that the host withheld, if over 5. No run found a violation.

## Appends and takeovers

Values are the worst 10 s p99 in ms, unless the row says otherwise. The first two rows used 6a0021f as the new commit; only joins and the warm-up
changed after it.

| Workload | Old | New |
|---|---|---|
| 200,000 records/s | 4.1, 4.0, 4.4 | 4.2, 4.3, 4.0 |
| 250,000 | 4.1, 4.5, **925,589 appends failed** | **74,234 appends failed**, 4.6, 4.6 |
| 200,000, on another VM, verifying every log | 864 (72), 10.0 (24), 10.9 (19) | 8.5 (55), 7.2 (27), 7.2 (6) |
| 250,000, on that VM | **109,254 appends failed**, 4.4, 6.9 | 6.0 (8), 4.8, 6.1 |
| 200,000 with TLS | 4.3 | 4.5 |
| `idle-takeover`, p99 through the first append | 9.8, 10.0 | 11.8, 8.8 |
| `mass-takeover` | 10.4, 10.8 | 12.5, 11.9 |
| The same, until writable | 389, 379 | 391, 399 |
| `zone-loss-ambiguous` with TLS, at 30,000 records/s | 31, 54, 43 | 60, 45, 23 |
| The same, until writable | 635, 745, 659 | 909, 614, 557 |

**250,000 records/s is at the disk's limit, not below it.** The earlier two good runs had suggested otherwise. Each of the three failures began
9 to 13 s into the measurement, when the disk's mean time per write rose from 0.1 ms to 1.4, 6.5 and 19 ms.

The last two rows test the suspicion that a [fault run](multi-machine-faults.md#worse-observations) raised, whose mass takeover took twice as long as
before. They show no regression, but no node is down in them.

BookKeeper had had only one run at its limit. It now had 7.1 (25), 6.5 and 7.4 ms at 100,000 records/s, and 141 (125), 10.1 (23) and 13.0 (10) ms at
125,000. All three runs at the higher rate had a busy host, so a quiet one might keep it within 7.5 ms, which would make the ratio 2 instead of 2.5. One run at 75,000 had 9.4 ms.

## A zone's return

Nodes now [serve during their warm-up](restart-quorum.md). The first two runs of `bench/run-healing short-zone-return --rate 100000` had 16.2 (11)
and 13.7 ms, against a documented 11.6, so the commits were compared.

| | Old | New |
|---|---|---|
| Worst 10 s p99, ms | 11.3, 14.0, 10.2 | 28.7 (56), 15.3 (29), 13.4 |
| From the processes' start until they vote, s | 3.8, 3.8, 3.9 | 3.6, 3.9, 3.6 |
| Worst 10 s p99 on a VM of another class, with 0 to 11% steal | 186, 173, 289, 188, 281 | 101, 167, 272, 85, 162 |

The new commit is worse in all three pairs of the first row, but had far more steal in two. It is better in all five pairs of the last row. A cost of 2 to 3 ms
is not excluded. "Votes after its nodes serve" grew by about 0.4 s only because they serve earlier.

A further run on the second VM located its tail in the two seconds in which the three JVMs start, before they listen. Up to 92 threads were runnable, and
57% of all CPU time was in the kernel. The probable cause is the JVMs' first touch of memory that the host has yet to back, which starves the other nodes of
the same machine. That was not tested.

## Tailing readers during a mass replay

On separate machines, with both commits, a few tailing readers fell more than the 3 s of retention behind a writer that moved its logs several times.
From reading the code, and not tested: after a move, a reader fetches the rest of the closed segment through `ReadService`'s page limiter. It shares those 32
permits with the mass replay, whose reads are cold. A priority for tailing readers' pages is the first thing to try.

## The performance page of 5cb4566

Three nodes and the load generator ran on an otherwise idle VM: 32 AMD EPYC vCPUs, one virtual ext4 disk shared by all
nodes, Temurin 25.0.3, loopback. Settings are the defaults. Puffin WAL is commit f28451a unless a row says otherwise, and no run
found a verification violation. The final check read at least 1% of the logs, and all of them in three runs at 200,000 records/s.
A figure marked * is from a run in which the VM's host withheld 8 to 130 CPU seconds. The [journal](../journal/release-figures.md) compares the main figures with 4f6eacd, run by run.

### Rate and latency

```sh
bench/run-summary --logs 40000 --rate 200000 --duration 20s
bench/run-summary --system bookkeeper --processes 4 --warm-up 10s --duration 10s --rate 100000
```

Records are skewed over the logs and have a mean of 1 KiB. Latencies are in ms. CPU is in us per record; the nodes'
figure is the sum of all, and the client's includes the generator's threads (2.9 to 4.3 us with Puffin WAL).
Three runs each at 200,000 and 250,000 records/s are of 6a0021f, which has the same append path.

| System | Offered/s | Runs | p50 | Worst 10 s p99 | Node CPU | Client CPU |
|---|---|---|---|---|---|---|
| Puffin WAL | 100,000 | 1 | 1.8 | 3.4 | 23.0 | 16.5 |
| | 200,000 | 6 | 1.9-2.3 | 4.0-7.2; 7.2 * and 8.5 * | 13.6-14.2 | 10.0-11.4 |
| | 200,000 with TLS (`--server-flag --tls`) | 1 | 2.1 | 4.5 | 15.9 | 11.8 |
| | **250,000** | 5 of 6 | 2.0-2.2 | **4.6-6.1** | 11.6-12.2 | 9.0-9.8 |
| | | 1 of 6 | 2.4 | 1.5% of the appends failed while the disk was slow | 11.2 | 9.4 |
| | 300,000 | 1 | 2.4 | 639, once the disk slowed | 10.3 | 8.8 |
| The `baseline` tag | 200,000 | 3 | 244-1,352 | Acknowledges only 155,000-173,000/s | 17.9-27.9 | 9.8-11.7 |
| BookKeeper 4.18.2 | 75,000 | 1 | 2.3 | 9.4 | 69.5 | 60.8 |
| | **100,000** | 3 | 2.2-2.5 | **6.5-7.4** | 54.1-59.5 | 46.7-49.9 |
| | 125,000 * | 3 | 2.9-6.5 | 10.1, 13.0, 141 | 49.7-53.2 | 43.2-45.4 |
| Target | 800,000 | | | 7.5 | 6 | 3 |

**The rate and CPU targets are not met.** Within 7.5 ms, Puffin WAL usually carries 2.5 times BookKeeper's rate (target 4).
The ratio would be 2 if BookKeeper reached 125,000 records/s on a quiet host. There are two limits:

- **The disk** slows from 0.1 to 6 ms per write once about 12 GB of distinct blocks are in use. The workload retains up to 13 s of records,
  which reaches that size between 250,000 and 300,000 records/s. BookKeeper's driver does not truncate, so its runs are shorter. With its data in memory
  it had 2.7 ms at 125,000 records/s, and fell behind after 7 s at 150,000 and 200,000.
- **A node's event loop** saturates between 300,000 and 400,000 records/s of 1 KB.

More nodes and a shorter retention avoid both. These runs add `--warm-up 10s --set truncation.retention=1s --set truncation.interval=INTERVAL
--nodes-per-zone N --processes N`; the last two use `--workload workloads/small-records.yaml` and its own retention.
All but the row for 600,000 are of 4b7cbfd.

| Offered/s | Record | Nodes | Interval | p50 | Worst 10 s p99 | Node CPU | Client CPU |
|---|---|---|---|---|---|---|---|
| 500,000 | 1 KB | 6 | 3 s | 2.8, 4.5 * | 9.9, 1,548 * | 12.6, 16.4 * | 10.6, 11.2 * |
| 600,000 | 1 KB | 9 | 3 s | 3.4, 3.2 * | 11.1, 10.6 * | 11.9, 12.0 * | 11.5 |
| 800,000 | 1 KB | 9 | 2 s | 6.2 | 606; 8-28 per second after the first four | 9.4 | 9.9 |
| 800,000 | 100 B | 3 | 10 s | 3.6 | 27.9 | 5.4 | 4.4 |
| 800,000 | 100 B | 6 | 10 s | 2.1 | 4.5 | 6.2 | 5.5 |

At 800,000 records/s of 1 KB the disk writes 2.6 GB/s, of the 2.5 to 3.8 that it reaches without Puffin WAL.

### Other workloads

`bench/run-summary --workload workloads/NAME.yaml`, with the flags shown.

| Workload | Result | Target |
|---|---|---|
| `idle-takeover` | Through the first append: p50 4.0 and 4.3 ms, p99 8.8 and 11.8 ms. BookKeeper: p50 8.7 ms, p99 30 ms | p99 5 ms: not met |
| `mass-takeover --duration 10s` | 13,334 logs writable in 0.39 and 0.40 s under 100,000 records/s; unmoved logs' worst 10 s p99 11.9 and 12.5 ms | 1 s, 15 ms: met |
| `zone-loss-ambiguous --server-flag --tls --nodes-per-zone 2 --processes 3 --rate 30000 --warm-up 8s --duration 30s` | The same with up to 64 records in flight per log, and no node down: 0.56-0.91 s and 23-60 ms in three runs | 3 s: met. 15 ms: not met |
| `cold-replay --processes 2` | A mass takeover with a cold replay of each log, under 40,000 records/s: 20 ms in two runs. The takeover's second has 36-44 ms, and the replay's 4-8 ms | 15 ms: not met |
| `replay` | 682 and 723 MB/s with one client; [storage.md](../docs/internals/storage.md) has small and interleaved records | 500 MB/s: met |
| `tailing --rate 100000 --duration 10s` | From scheduling to delivery: p50 3.4 ms, p99 5.6 ms; to the acknowledgement: 1.8 and 3.2 ms | Within 5 ms of the acknowledgement: the p99s differ by 2.4 ms |
| `single-append --duration 5s --warm-up 3s` | 1,583 records/s, p50 0.58 ms, p99 1.2 ms | |
| `hot-log --duration 5s --warm-up 3s` | 57,671 records/s, p50 1.0 ms, p99 2.0 ms | |
| `large-records --duration 10s` | 1 MiB, 200 records/s: p50 7.2 ms, p99 18 ms | |
| `small-records --rate 1600000 --processes 2 --duration 15s` * (4b7cbfd) | Three nodes acknowledge 1,177,612 records/s. The rest are refused or shed | See [Overload](#overload) |
| `steady --logs 400000 --rate 100000 --duration 15s --processes 4` (4b7cbfd) | p50 3.2-3.9 ms and worst 10 s p99 10.3-10.6 ms in three runs; 187 ms *. The nodes' loops are saturated, which is the first limit | |

### Overload

Twice the sustainable rate on 10,000 logs, for 12 or 15 s. Three nodes have four cores, and `bench/slow-disk.c` with a longer delay
(70 ms per write for 1 KB, 200 ms for 100 B) sets their limit. These are single runs on a shared VM, before 4b7cbfd. The flags of `bench run` are `--logs 10000 --rate RATE --warm-up 8s
--set shedTimeout=2s`, with truncation every 3 s. [Benchmarking](../docs/reference/benchmarking.md#fairness) defines the shares.

| Records | Sustainable | Traffic | Acknowledged/s | Slowest second | Jain's index | Minimum share |
|---|---|---|---|---|---|---|
| 1 KB | 45,168/s | Uniform | 43,958 | 33,473 | 0.94 | 0.39 |
| | | Skewed | 43,738 | 39,620 | 0.93 | 0.42 |
| | | Skewed, `maxInFlightPerLog=4096` | 43,372 | 37,297 | 0.94 | 0.35 |
| 100 B | 154,956/s | Uniform | 152,866 | 125,190 | 0.99 | 0.70 |
| | | Skewed | 150,923 | 122,642 | 0.99 | 0.63 |
| | | Skewed, `maxInFlightPerLog=4096` | 154,038 | 147,219 | 0.99 | 0.69 |

No log starves, but every log's appends wait for seconds, cold ones included, because the client queues up to `maxPendingBytes`.
