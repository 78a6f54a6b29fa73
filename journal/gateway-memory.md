# The memory of the gateway's callers

Topic: client. Date: 2027-01-10. Result: One budget covers all callers, and the connection that holds the most pays when it is exceeded.

## Problem

A slow or vanished caller must use bounded memory and delay nobody else. The [first gateway](gateway.md) broke that in ways that its author had listed, and in some that a review of every buffer found:

| Resource | Before |
|---|---|
| Queued appends | One shared limit, which stopped the writer that asked *last*. One caller's full logs thus stopped another's |
| The Java client's pending appends | Shared too. It favors small logs, but 128 blocked logs with one record of 2 MiB each still fill it |
| Unsent pages | Up to 2.5 MiB for each of 1,024 streams, whatever the heap |
| Consumers | Measured at 50 MiB each with records of 1 KB, and 64 MiB with records of 2 MiB. The manual had computed 48. There could be 1,024 |
| Input | HTTP/2's window grew to 8 MiB per stream, and each of 16,384 unary calls could hold a partial request of 16 MiB |
| Connections, health watches, reflection calls | No limit |
| Operations of cancelled calls | No limit: the cancellation released the call's count while its operation ran on |

## Options

All but the last were rejected by argument. A caller is a connection, because one process's many streams must not count as many callers.

| Option | Assessment |
|---|---|
| Reserve each stream's worst case when it opens | Never disturbs a running call. But an idle tail can receive a batch of 2 MiB at any time, so a heap of 1 GiB would admit about 50 tails, which really use a few KB each |
| A fixed share per connection | The usual gateway has one caller, which could use only that share |
| Let a connection hold a multiple of what is free | Each further stalled caller takes a fraction of the rest, so n of them leave exponentially little |
| Stop reading from the largest caller | Its truncation would wait behind the appends that it must unblock. It also frees nothing |
| **Charge afterwards, and evict from the largest connection** | Chosen. One caller can use everything, and each of n is sure of an nth |

An eviction is safe because it does only what a crash may do, and reports more: queued appends are rejected, accepted ones become unknown, and a read or a consumer resumes at its own position.
The budget includes the appends that the Java client has accepted, and that client's own limit is set so high that it never binds. A write call closes its largest writers until a quarter of its memory is free.
An account per writer would be more exact, but each eviction would search 100,000 of them.

Consumers are the exception, and reserve their worst case through a count. Their buffer is inside the Java client, where the gateway cannot see it. I first charged at least the polled events.
The measurement above showed that 33 healthy consumers with a backlog would then evict each other from a budget of 1 GiB. Halving the read-ahead halved the reservation to 32 MiB. An idle writer measured 2,041 bytes.

**Reads need a count too, which I had wrongly ruled out above.** While I checked that a test fails without its fix, the gateway died of a full *heap*, which that fix does not concern. A page is charged when it reaches its call,
but the Java client first assembles a whole batch, and all tails of a log do that at once. With 1,000 tails and batches of 2 MB, the unchanged gateway exhausted a heap of 256 MiB as well.
Each read now reserves 3 MiB through `--max-reads`, which a user with small batches can raise. The budget still covers what waits for the caller. Admitting more tails by default would need a limit on assembly inside the client.

The extended test then exhausted the direct memory. The pages of 170 tails reached the event loop together, and it serialized them all before it ran the first eviction.
A connection now sends one page per round of the loop's tasks, so an eviction takes effect within a few pages. Other connections on that loop wait less, too.

**The same assembly broke a consumer's own limit**, in Java too. Its buffer saw a batch only when that was complete, so it admitted the first push of every log. In a simulation, a consumer that did not poll fetched 10 MB from 100 logs,
with a buffer of 256 KiB. A stream that has received part of a batch now reserves the largest batch when pushes are admitted, and may always complete it. The reservation does not delay turns, which the stream may need itself.
Dropping every push that ends inside a batch would have been simpler, but would move busy logs with small batches into the slower backlog.

That test later found a paused caller still connected after 120 s, in a run whose evictions had not closed its connection. gRPC's keepalive should have done that after 40 s. My reading is that it first waits to write a last frame to the full socket.
The gateway now closes a socket by itself after 41 s without input.

The counts are first come, first served. A caller that opens 1,024 streams is not slow, and a refusal names the limit.

## Releasing what gRPC holds

Most of the work was that ending a call frees nothing. Its status waits behind the unsent responses.

- grpc-java has no method to reset a stream, but it resets one whose context is cancelled with a timeout. A stream tracer supplies that context.
- Netty drops a stream's frames only when the reset has been *written*. A paused process with large windows has a full socket, so the reset waits too. The gateway then closes the connection.
  My first version did that whenever the socket was full, which is also true of a busy caller for moments. Waiting resets may now hold a further quarter of the budget first.
- gRPC hides the connection's channel. A handler before gRPC's publishes it while it reads, which is when a call starts. The same handler's parent limits the connections.
- The tracer also sees a request's bytes as they arrive. It charges them, and ends the call with INVALID_ARGUMENT at 4 MiB. That replaces the second limit of 16 MiB, beyond which the caller saw only CANCELLED.

Not charged: the objects of the one request that each event loop is parsing. A request of nothing but empty messages or unknown fields expands to an estimated 100 to 200 MB until it is refused.

## Tests

`SharedLimitsTest` gives each caller a connection. If the newest charge is evicted instead of the largest connection's, as the old queue did, its three tests of isolation fail. They also fail without evictions,
and a fourth if a cancellation releases the call's count. One test of the conformance suite pauses a process that has asked for 1,000 tails, once with a small heap and once with little direct memory.
