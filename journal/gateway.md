# The gRPC gateway

Topic: client. Date: 2027-01-10. Result: The caller assigns sequences and the gateway reports two sequences per writer, so a gateway can die at any time.

## Problem

Only Java could use the log. A service in Python ran a JVM as a child process. Porting the protocol's rules to each language would multiply the code that can lose a payment,
and Kafka's producer protocol cannot express "settle, replay, then append". So a stateless server wraps the Java client, and the other languages get a thin client.

## Decisions

The alternatives below were rejected by argument, and not built.

**The caller states each append's sequence.** If the gateway assigned it, a killed gateway would take with it the only key that `resolveAppend` accepts. This has a consequence that is easy to miss:
the gateway must never refuse one append and accept the next. The next would get the refused one's sequence, and after a broken stream `resolve` would answer "committed" for the wrong payload.
The Java client's synchronous `BackpressureException` therefore cannot be forwarded. The gateway queues such appends instead. If it can neither submit nor queue one, it rejects that one and all
later ones, and closes the writer after the earlier ones. The Python client raises the synchronous refusals itself, before it assigns a sequence.

**Outcomes are state, not events.** A writer's outcomes are always a committed prefix, an unknown range and a rejected rest, so two sequences describe them. One reply per append would need a queue
that grows while a caller does not read, and Python would parse one message per record. With state, a stalled caller costs one entry per writer, and commits that arrive together share a response.
A wrong sequence ends the whole call, because a cumulative acknowledgement would otherwise seem to cover a duplicate.

**Each writer has a window, besides HTTP/2's.** Stream-level flow control alone would let one full log block every command behind it, including the truncation that frees it. The window is a constant,
and outcomes return the credit, so there is no credit message. The gateway stops reading a stream only when its caller does not receive responses, or has 4,096 replies outstanding.

**A consumer is polled only when its caller polls.** A stream that pushed pages would make the group believe that a stalled application is alive, and confirm revocations that it has not seen.
A commit names the last processed record with its batch fields, not a cursor, so a generated client cannot put a cursor inside a batch.

**One Python core serves both forms.** The asyncio classes wrap the thread-based core's futures. A second transport on `grpc.aio` would repeat the outcome logic. The price is one thread per open read,
and a cross-thread wake-up per future. A cancelled poll keeps its future for the next poll; otherwise its pages would be lost, and the next commit would skip them.

**gRPC's Netty is shaded**, so gRPC does not determine the nodes' Netty version. Python's message classes are generated when the package is built, so the repository has one definition.

## What failed

- An oversized request was expected to end with RESOURCE_EXHAUSTED. grpc-java logs that status but resets the stream, so the caller saw only CANCELLED. The transport now accepts 16 MiB, and the call checks 4 MiB itself.
- grpc-java printed a stack trace for each cancelled read with unsent data: 39 in one test. The gateway silences that logger below SEVERE.
- The first test of a lost majority saw a commit right after it had sent SIGSTOP to two zones, at a load average of 200. The signal is asynchronous, so the suite now waits until every thread has stopped.
- conda-forge has no type stubs for grpcio, so mypy sees `grpc` as untyped. No gRPC type appears in the package's public methods.
- The first test of the write stream's flow control passed with the flow control removed: it took a slow gateway for one that had stopped reading. Its replacement checks that a later command has not run,
  and fails without the flow control. Removing the reads' flow control, the unknown range or the rounding of a commit to its batch each failed a test at once.

## Measurements

The targets are 100,000 records/s of 1 KB through one gateway, at most 1 ms more p99 at 12,000/s, and 12,000 appends/s and 50,000 consumed records/s in one Python process.
[gateway-speed](gateway-speed.md) supersedes this section. Here only the last was shown to be met. These are single runs of `bin/test-gateway --benchmark` on a busy machine, with the cluster, the gateway and Python confined to the same 2 cores at low priority.
The latencies therefore show saturation, not the gateway.

| Run | Achieved | p50, p99 | CPU time per record |
|---|---|---|---|
| Java directly, 12,000/s, 400 logs | 12,018/s | 1.2, 7.2 ms | |
| Python, 12,000/s, 400 logs | 11,873/s | 368, 2,382 ms | Python 58 µs, gateway 58 µs including its start-up compilation |
| Python, 30,000/s offered, at a load average of 300 | 8,106/s | 26, 41 s | Python 71 µs, gateway 30 µs |
| One Python consumer of a backlog | 101,355/s | | Python 4.2 µs |

A run at 3,000/s failed in its Java phase, while that machine was overloaded.

Without gRPC, the Python client needs 15.6 µs per append: 8.3 to submit, 3.0 to build the request and 4.3 for the outcome. That would allow 64,000/s. The other 42 µs have not been profiled.
The likely cause is grpcio's thread hand-offs for each message, and the generator's sleeps, because a request at this rate carries few appends.

## The review

A second author (a model) reviewed the first version, and a third tested it from outside. They found no wrong outcome. The shared limits are in [gateway-memory](gateway-memory.md). The other findings:

- **Python reordered waiting appends**, in the manual's own `asyncio.gather` example, once they exceeded the window. Each response also woke every waiter, so 30,000 appends took 20 s. Each writer now has a queue, from which its progress accepts them in order.
- **An infinite timeout raised an error after the append was accepted**, so a caller would have resubmitted it. Arguments are now validated first.
- A wait in a callback deadlocked all writers, an open asyncio read prevented the interpreter's exit, and one oversized name ended the call of all writers.
- Malformed requests got UNKNOWN, because gRPC parses before any interceptor runs. Parsing now follows the interceptor.
- A gateway whose Java client had stopped stayed healthy. It now exits, which a supervisor understands without a health check. The client gained `waitForTermination` for that; polling would have cost a request to the cluster.
- With cursor queries in the API, the recorded history includes the consumer, so the checker judges it too.

## What remains

- Owner groups and standbys are not exposed. They call the application's code, and would need a protocol of their own.
- `pip install` with build isolation is untested, because no package index was reachable. The package is in no index either.
- Python 3.11 and 3.14, and a batch below feature level 6 against nodes of 0.3.1, were checked once and are not in the suite.
- A consumer that polls a backlog keeps the part of a batch at which each log's last page ended. That is less than a page per log, but outside its buffer's limit. I did not measure it.
