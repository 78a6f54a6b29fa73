# Figures of 0.2 on one machine

The hardware and commands are in [docs/performance.md](../docs/performance.md). Each section used a fresh VM. Latencies are the worst
10 s p99 in ms, CPU is in us per record, and "wait" is the seconds that the vCPUs waited for the host. No run found a violation.
53c42445 and c4fb84d8 have a `SendPolicy` bug that always deferred zone a; 571f6d56 fixed it.

## Faults and reads: 53c42445

| Scenario | Wait | Result | Slowest mean disk write, ms |
|---|---|---|---|
| `zone-pause` | 22 | 9.2 before, 45 paused, 291 after | 8.6 |
| `slow-disk` | 1 | 352 | 5.7 |
| `rolling-deploy` | 4 | 2,179 | 11.5 |
| `rolling-restart` | 190 | 5,308. Exit code 1: c1 and c2 failed to restart within the load. Tails truncated, 4,203 logs unverified | 15.9 |
| `run-reads` | 13 | Replay 119 MB/s, repair 217 MB/s; worst live 1 s p99 17 and 35 ms, and 420 ms after the fill | |

## 5cb4566 alternating with c4fb84d8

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

## 6ecc572 alternating with 842a1aab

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
