# The speed of the gateway and the Python client

Topic: client. Date: 2027-01-10. Result: All four targets are met. Python's appends first missed theirs, and now sustain 12,000/s with nearly a whole core.

## Targets and method

One gateway must carry 100,000 records/s of 1 KB, and add at most 1 ms to the p99 at 12,000/s. One Python process must append 12,000/s and consume 50,000/s.

The [first benchmark](gateway.md) compared Python through the gateway with another workload on the Java client, so its difference said nothing about the gateway. Now one Java program sends one open-loop workload
either directly or over gRPC, and a Python program sends the same. Each phase has 400 new logs, of which the busiest gets 12% of the records. The three nodes are on tmpfs, so a commit takes about 1 ms.

"Idle" figures are from an otherwise idle 32-core VM, which ran two such benchmarks at once on 16 cores each. They have 5 s of load after a warm-up, and list all three runs.
"Busy" figures are single runs on a shared machine, where only CPU times and counts mean much. CPU times are per record.

## The gateway

Each call used to run in a thread pool (commit cdafa563), so a round trip had four hand-offs between threads. It now runs on its connection's event loop, with two. The cost is that one connection can use only one core.

| Busy, Java caller | Pool | Event loop |
|---|---|---|
| 12,000/s: gRPC's and the pool's threads | 33.1 and 35.6 µs | 21.2 and 17.7 µs |
| 100,000/s: the same | 5.5 µs | 3.9 µs |
| 100,000/s: the Java client's thread | 2.8 µs | 3.0 µs |

That core thus ends at about 250,000 records/s. The floor is the Java client itself, at 3 µs. At 12,000/s nearly every record is a message of its own, so the cost there is that of a wake-up and two system calls.

| Idle | Three runs |
|---|---|
| 100,000/s of 1 KB offered to a gateway that has just started | 99,776, 99,955 and 99,982/s; p99 12.8, 12.7 and 7.9 ms; 11.5, 11.9 and 11.0 µs with compilation |
| 100,000/s of 100 bytes | All achieved; p99 5.6, 4.9 and 3.8 ms |
| 2,000/s of 64 KiB | All achieved; p99 14.5, 11.2 and 6.0 ms; 428, 408 and 342 µs |
| p99 at 12,000/s, directly | 2.98, 3.91 and 2.81 ms |
| The same through the gateway | 3.06, 5.22 and 3.51 ms |
| The difference, which includes the caller's gRPC | 0.08, **1.31** and 0.70 ms. The host was short of CPU in the second run |
| One Python consumer, 1 KB | 149,610, 123,604 and 166,602/s |
| 100 bytes | 296,317, 361,266 and 408,077/s |
| 64 KiB | 2,349, 4,140 and 4,713/s |

A payload is copied three times before the Java client copies it. I left that: at 1 KB it is an estimated 0.3 µs, and parsing in place would let one queued record retain a whole request, which the [budget](gateway-memory.md) would not see.
A new gateway needs about 17 s of CPU time for compilation. It has no warm-up, so its first seconds under load are slower than these figures.

## Python's appends

This was the one gap. An append's own work measured about 12 µs in a loop, but the process used 57 to 79 µs at 12,000/s.

**My first guess was the work per record.** Building each request in place, instead of copying a message per append, cut the encoding from 4.5 to 1.4 µs. For asyncio, one wake-up of the loop per group of outcomes,
instead of one per future, raised the rate from 3,611/s at 196 µs to 11,942/s at 76 µs (busy). The blocking form then kept up on the busy machine, and I took the target for met.

**On the idle machine it missed:** 11,276, 11,444 and 11,270/s at 94 to 101 µs, with a backlog of a second. A busy machine delays threads and so batches for free. Counting showed 0.22 requests, 0.12 responses and 3.3 thread switches
per record. grpcio passes each message through two or three threads that all need the interpreter's lock, at roughly 150 µs per message. A minimum interval of 0.4 ms between requests did not help there by itself (10,981, 11,102 and 11,946/s),
because overload had a second cause: with 25,000 pending futures, garbage collection took 15 µs per record, in pauses of 200 ms.

| Busy; each row adds to the previous one | CPU time at 12,000/s | Overloaded |
|---|---|---|
| Before | 98 µs | 18,796/s, 56 µs |
| One lock per response, not per writer. I suspected a convoy | 113 µs | 18,280/s, 58 µs: no gain |
| The gateway sends at most 3 responses beyond those that Python has handled | 104 µs | 21,864/s, 45 µs; a fifth of the responses |
| At most one request per ms | 71 µs | 22,837/s, 44 µs |
| Futures without `threading.Condition`, which was 42% of the overloaded profile | 65 µs | 35,167/s, 28 µs |

With all of them, an interval of 0, 0.5 and 1 ms gave 99, 72 and 65 µs, and a median latency of 1.9, 1.8 and 2.1 ms. The interval shrinks with the pending appends, so a caller that waits for each append pays nothing.
At 25,000/s, the limit on responses halved the p99, from 26 to 12 ms. HTTP/2's own window cannot do that job, because it counts bytes and holds thousands of small responses.

The smaller future sets the six private fields of the standard class, so that `wait` and `as_completed` still work. A test compares the fields, and passes on Python 3.11, 3.12 and 3.14.

On the busy machine, single runs of the final client sustained 12,000/s with a p99 of 8 ms (asyncio: 12 ms), and 25,000/s with 12 ms. Overloaded, it reached 35,167/s (asyncio: 19,235/s),
where the version that missed had reached 18,796/s. That machine had misled me once, so the next section repeats the target's rate on an idle one. The floor of 12 µs per record is a fifth of the 65 µs used at that rate.
The version that missed also appended 1,000/s of 64 KiB on the idle machine, with a p99 of about 4 ms, and only about 11,300/s of 100 bytes.

Not built: a transport on `grpc.aio`, which would save the asyncio form its threads, but repeat the outcome logic. The remaining profile at 12,000/s is flat: a sixth is the generator's own sleeps, and a fifth is grpcio.

## The final client on an idle machine

Commit eb854086 ran `TMPDIR=/dev/shm bin/test-gateway --benchmark python:12000:1000 asyncio:12000:1000` three times, alone on the 32-core VM. Its vCPUs waited less than 1 s for the host in all. Each phase measures 10 s after 10 s of warm-up.

| Form | Records/s | p50, ms | p99, ms | Python's CPU time, µs | The gateway's, µs |
|---|---|---|---|---|---|
| Blocking | 11,995 in each | 2.44, 1.99, 2.23 | 8.38, 6.58, 7.40 | 81, 74, 78 | 41, 38, 36 |
| asyncio | 11,986; 11,984; 11,986 | 3.27, 3.25, 2.85 | 8.05, 9.07, 7.80 | 82, 81, 76 | 30, 30, 28 |

**The target is met:** both forms keep up with the offered rate, without a backlog. They use 0.89 to 0.98 of a core, against 0.78 on the busy machine, which again batched more.
