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
