# TLS handshakes on their own thread

Topic: append-path. Date: 2027-01-10. Result: With a zone down, the second in which a node receives 3,000 handshakes has a p99 of 6 to 7 ms instead of 10 to 13.

## The problem

Certificate checks and signatures already ran on helper threads, but the rest of a handshake took 0.6 ms of the event loop in a warm JVM and 1.1 ms in a cold one. With 1,000 clients, a restarting node would receive about 2,900 of them.
The estimate was 3 s of the loop, against the controller's stall timeout of 0.7 s. The helper pool had no limit on its threads either.

## Options

| Option | Why it lost, or won |
|---|---|
| Pace the handshakes on the loop | Not built. Each still delays the appends behind it by 1 ms, and accepting a socket can block while Linux doubles the descriptor table |
| The bulk socket thread | Not built. Clients have none, and on a node a replay would delay the handshakes that a takeover waits for |
| A fixed number of running handshakes | Not built. A slot would cover the wait for the other end, so a few cold or silent clients would hold all of them |
| **One thread that starts one queued handshake at a time** | Chosen. It polls its sockets between two starts, so running and outgoing handshakes finish first without any slot. A storm takes at most one core |

The thread accepts the socket, completes the handshake and then moves the socket to its loop. An outgoing socket moves there and back. A socket enters the queue with its first bytes, and gets its TLS engine only in its turn,
so one that is silent or gives up costs almost nothing. The queue holds 4,096 sockets, which is more than the thread completes in the 5 s that a client waits.

One thread is slower than the helper pool was, and the controller's connection would wait seconds behind the clients. Nothing identifies a node before its handshake, and on one machine all addresses are equal.
A node therefore offers an ALPN name that no server selects. The queue searches the first bytes for it. A client that sends it gains only an earlier turn, in a queue with the same limit.

Two details needed care. With TLS 1.3 a client's handshake succeeds before the server has checked its certificate, so the refusal can arrive while the socket moves, and must be kept.
Netty also keeps a channel's first receive buffer allocator, so ours is attached before the handshake and learns its connection later.

## Measurements

`bench/run-scenario restart-storm` on an otherwise idle 32-core VM: three nodes with TLS and 36,000 records/s. Node a1 is killed and returns to 3,000 waiting connections. Later zone c is paused, and a1 receives 3,000 more.
The two versions ran alternately, three times each. Latencies are in ms.

| | On the loop | On the thread |
|---|---|---|
| p99 of the worst 10 s between the node's start and the pause | 18.7, 11.7, 9.5 | 12.2, 12.9, 12.7 |
| p99 of the second storm's worst second | 10.2, 12.4, 13.2 | 6.2, 6.3, 7.1 |
| Seconds for 3,000 handshakes, cold | 2.2, 2.2, 2.3 | 2.7, 3.2, 2.8 |
| The same, warm | 1.6, 1.4, 1.5 | 1.8, 2.0, 1.8 |
| Marked down after the restart | Never | Never |

Both versions have single seconds with a p99 of 15 to 60 ms while the node's JVM starts and warms up on the same machine. Once it was ready, no second before the pause exceeded 7 ms with the thread.

## Wrong guesses

- **The old code would fail this test.** It did not. The 3 s were real, but spread over many iterations between which the loop answered probes, and two other zones masked the node. The gain shows only while a zone is down.
- **The first benchmark measured its own artifact.** Five seconds after the second storm, both versions had one second with a p99 of 50 to 120 ms. All 3,000 channels had been created in one tick, so their keepalives were due together, which those of separate clients are not.
  The benchmark now staggers them. That cause is inferred from the timing. The loop reads every ready socket once per iteration, so 3,000 simultaneous messages still stall it.
