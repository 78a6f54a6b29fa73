Superseded in part by [event-driven-calls](event-driven-calls.md): a queued operation's timeout restarts while older ones succeed.

# Isolating the client from its application

## Problem

In 0.1.0 an `Error` or a checked exception from one append callback closed the client and reported committed appends as
rejected, so the documented resubmission paid twice. `AppendQueue` advanced `committedEnd`, was interrupted in its loop,
and then numbered the remaining appends from the new `committedEnd`. The simulator never threw from a callback.

Reading the client for the same kind found more. The cases with a test fail on 0.1.0.

| Case | Effect | Test |
|---|---|---|
| A subscriber throws | Its stream never ends, or the client closes | `ApplicationFaultTest` |
| An exception whose `getMessage` throws | Escapes the `catch` block's logging, and `CompletableFuture.complete` | the same |
| A callback sets the interrupt flag | The next callback, of any log, receives it | the same |
| The application holds a writer's monitor | The I/O thread blocks when that writer stops | the same |
| `join` in a callback | Deadlock, and `close` hangs | the same |
| Heap exhaustion | The fatal error handler allocates, fails and leaves calls pending | `HeapExhaustionTest` |
| An allocation fails between the submission queue and a log's queue | Appends vanish, and later ones get their sequences | found by reading |
| The client closes during `describeLog` | Healthy replicas are reported as unreachable | found by reading |

## Decision

- Each `PendingAppend` stores its sequence. Its outcome follows from that, `committedEnd` and `sentEnd`, which both advance
  before their effects. Failing a queue first reports its committed appends.
- `LoopGate` registers every future, stream and writer from before its first task until after its last signal. After a fatal
  error the client aborts that registry. It no longer runs queued tasks on state that may be corrupt.
- The abort is resumable and is retried until it succeeds. It first waits up to 3 s for free heap, because callbacks allocate
  too, and then releases a 2 MiB reserve, for the case that pending appends fill the heap. The default of `maxPendingBytes`
  is at most a quarter of the heap.
- All futures are `ClientFuture`s, whose `newIncompleteFuture` passes the check for blocking on to dependent stages.
- Each I/O thread stops itself. `close` used the common pool for that, which the application can occupy.

| Option | Why not |
|---|---|
| Only widen the `catch` to `Throwable` | An `OutOfMemoryError` in our own loop gives the same wrong outcome |
| Continue after an `OutOfMemoryError` | Any state machine may have been interrupted between two updates |
| Run callbacks on another thread | A handoff for every append, and a blocked callback still delays other logs |
| Let `close` fail the calls of a blocked I/O thread | The thread can resume at any time, so every callback would need a lock. `close` interrupts it instead |
| Link each future to its stages, to complete one that the JDK abandons when it cannot allocate a `CompletionException` | An atomic update per stage, and a chain of stages stays reachable from its head |

`allOf` and `anyOf` are static and return plain futures, so blocking on their results cannot be detected.

Twenty runs exhausted a 64 MiB heap for 300 ms under appends to three real nodes (G1 and Serial on Java 25, G1 on 17). The
client closed in eight and survived in twelve. No callback, future or stage stayed pending, and every committed or rejected
callback outcome matched the log that a later writer opened.

## Timeouts

Operation timeouts counted ticks, so that a process pause would not expire them. On a busy loop 10 s became 23 s, and the
message blamed the zones. They now follow elapsed time. The message gives the lateness of the loop's ticks and the wait in
the client's limiters, if either exceeds a quarter of the timeout, and names zones only if nodes are unresponsive. Failure
detection in `NodeChannel` still counts ticks: a pause of this process says nothing about a node.

## Streams and calls

A `readRecords` waited behind the queries and first pages of all tails that had started earlier, in three FIFO queues: the
gate and two limiters. Each now has one queue for calls and one for streams, which alternate. Strict priority for calls
would starve the streams of a client that reads continuously.

| `readRecords` just after 15,000 tails start; cold client JVM, three local nodes, a loaded 32-core machine | Three runs |
|---|---|
| 0.1.0 | 1,952, 1,911, 2,259 ms |
| Separate queues | 93, 107, 116 ms |

The call still shares its I/O thread and the nodes with the running queries.
