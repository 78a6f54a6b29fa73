# A resumed gateway executed requests that their caller had given up

Topic: client. Date: 2027-01-10. Result: Opens and drops start only after a round trip to the caller.

A lead of the gateway tests of 0.4.0, which a tester in this round showed again (both models): `resumed-gateway-drops-new-consumer`.

A request waited in the socket of a paused gateway. Its caller gave up, and took the log over or registered the consumer elsewhere. The resumed gateway read the request before the socket's end, and fenced the successor or dropped the consumer.
Appends, truncations and deletions are safe, because their writer's epoch fences them.

| Option | Assessment |
|---|---|
| A deadline in the request | gRPC's is relative to the reception. An absolute one needs a shared clock and a change to every caller |
| Refuse requests for a while after a detected pause | Needs a threshold, and misses a caller with a shorter timeout |
| Read the socket until it is empty first | With full TCP buffers, the end arrives only after the gateway has made room |
| **An HTTP/2 ping** | Its answer follows every earlier cancellation. It works for all languages, and for installed clients |

grpc-java exposes no ping, so `CallerPing` uses the Netty handler. Concurrent opens share a ping. The cost is one local round trip per open.
An open that has started cannot be withdrawn, as in Java. Only fencing tokens order such an open.
A tester also showed that a cancelled asyncio task's open still runs. That is the documented meaning of a cancellation, as in Java, and the manual now says that closing the client gives an open up.

Test: `test_resumed_gateway_executes_no_request_that_was_given_up` in `test_interruptions.py`.
