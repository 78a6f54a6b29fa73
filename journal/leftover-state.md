# State that outlived a client or a connection

2027-01-08

## A closed client

A probe built and closed 31 TLS clients in a disposable class loader, each with 80 pending appends of 20 KB, and then listed
threads, thread locals, descriptors and pooled memory.

| Left by 0.2.0 | Cause | Change |
|---|---|---|
| 0.9 MiB of direct memory per client, for good | A flush that was requested before the close ran after it, and supplied the streams with new frames | The close forgets those streams |
| Netty's thread local map on the thread that called `build` | Netty was set up on that thread | A short-lived thread sets it up. Clearing the map instead would damage an application that uses Netty itself |
| Netty's global executor thread, for a second | The default address resolver listens for the loop's termination | The resolver is disabled; addresses were already resolved |
| Helper threads, briefly | Nobody waited for them | `close` waits |

The first guess was the send queues of half-open connections. Netty's leak detector named the flush.

A heap dump shows one more root of the class loader: Netty registers a Flight Recorder listener that cannot be removed. With
`-Dio.netty.jfr.enabled=false` the loader is collected. The client does not set that property, because it would change the application's own Netty.

## A vanished client

Accepted sockets had only `SO_KEEPALIVE`, whose default first probe comes after two hours. Until then a dead machine's sessions kept
their slots, subscriptions and buffers.

Shorter kernel keepalives with `TCP_USER_TIMEOUT` would need no timer, but they miss a client behind a proxy and a frozen process, whose
kernels still answer, and the simulator cannot run them. Clients already ping, and each session already had a handshake timer. That timer now
repeats, and closes a session after three silent intervals of 10 s. It counts intervals, so a pause of the node closes nothing. A client that only
receives, such as a slow tail, did not ping before, and now does every 5 s.
