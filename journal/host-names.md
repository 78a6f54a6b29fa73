# Host names with several or changing addresses

## Problem

After all nodes restarted with their IP addresses rotated, every writer and tail ended with `RequestRefusedException`. A
name with three addresses timed out while its first was down.

## A certificate for another host is not a refusal

Without TLS, reaching the wrong node was already temporary. With TLS, host name verification fails first, and every
handshake failure was reported as `PERMISSION_DENIED`. The simulator has no TLS, so it never saw this.

| Option | Result |
|---|---|
| Treat only a host name mismatch as temporary | A reused address can as well lead to another authority's certificate or a plaintext service |
| Report `WRONG_IDENTITY` | Built first. The endpoint probe treats that code from all endpoints as a replaced cluster, and a rotation produces exactly that |
| Always retry | A new client with the wrong authority waits for its whole timeout |
| **A separate code, `UNVERIFIED_PEER`** | Chosen. Temporary, unless all endpoints give it before the cluster id is known |

A server that has not authenticated itself says nothing about the intended node. `DeploymentIT` rotates three nodes under a
writer and a tail whose hosts file is updated later; with the old code in place of the new one, the tail exits.

## Several addresses

Trying them in turn costs the 2 s connect timeout for each silent one. `HedgedConnect` already started an attempt every
200 ms, so it now cycles through the addresses, and moves on at once after a refusal. An address can also accept the
connection and be useless: a paused process, or another node. The order is therefore random, which needs no state per
channel.

## DNS outages

Lookups already ran off the loop, but each connection attempt took a thread, and a DNS outage would have prevented every
reconnect. There is now one lookup per name at a time, and the last known addresses serve after 200 ms or a failure. The
handshake verifies the node, so a stale address costs only time.

Netty's DNS client would bypass the JVM's 30 s cache, but also the system's resolver configuration. The `puffin` command
lowers the cache to 1 s instead. The library leaves its application's global setting alone.
