# Relays for a reader exceed a full node's capacity

**Found by** the author (a model) of [relayed-records-never-acknowledged](relayed-records-never-acknowledged.md), by reading.

## How it shows

A tail follows the log in each case. No record is lost, and no answer is wrong.

| Trigger | Windows that the full node stores | Test in `FullMajorityScenarioTest` |
|---|---|---|
| Zone B is full, and the writer cannot reach C | 10 of 10; none without the tail | `fullNodeStoresOneWindowOfAPartitionedWriter` |
| Zone B is full, and neither the writer nor A can reach C | 10 of 10 | `fullNodeStoresOneWindowWhileTheOtherZonesArePartitioned` |
| B and C are full, and the relay's responses are delayed | 2 | `fullNodeStoresOneWindowIfRelayResponsesAreDelayed` |
| B and C are full, and the relay's sender restarts | 1 more for the restart | `fullNodeStoresOneWindowIfTheRelaySenderRestarts` |

By the code, the first two cases ended only with the network partition, with new space, or when the file system is nearly full.

## Cause

A full node stores a relayed tail for a reader and acknowledges it. Only the relay's sender stops the next window, and only once it knows that no quorum has space.
It counts zone C, which it cannot know to be unreachable for the writer. It decides after the relay's last response, and keeps the decision in memory.

## One window is unavoidable

Let A and C acknowledge a record while B is full, and let the writer and C fail before A learns of the commit. A reader must receive that record, but A's state is the same as if C had never stored it.
Returning it from A alone could show a record that a takeover at B and C later drops. Omitting it could hide an acknowledged one. So B stores it, or the read waits for space, although a full node must serve reads.
The manual of 0.3.0 named only takeovers as an exception, but its relays used the reserve too, without a bound.

That argument covers the tail that exists when the reader asks, and no later window. `docs/storage.md` therefore promises one window again, instead of "one or two".

## Fix

**The writer waits for space.** Only it knows which nodes it reaches. After a retry in which a voter was full, a commit no longer proves that there is space. The writer then sends only records that it has sent before,
until a quorum answers an empty append without `isFull` (`SpaceQuery`). Truncations and moves continue. This holds across partitions, late responses and restarts of the relay's sender.

**The receiver has its own bound** (`RelayLimit`), for writers of 0.3.0. Once relays have stored 4 MiB of a segment while the node was full, it treats further relays as live appends.
No single window exceeds that size, but queries can add up several ([query-waits-at-relay-limit](query-waits-at-relay-limit.md)). The bound is lifted while the segment retains less than 4 MiB, and when the writer has sent nothing for 5 s: another quorum may have acknowledged its last tail.

Both only withhold or refuse records, so no answer can change. Takeovers copy tails as before.

## Cost

- The first new record after a wait for space is sent one round trip later. A healthy log's append path has one more null check per backlog send, and the general path of a node one more field write. The live path is unchanged.
- A writer of 0.3.0 can store up to 8 MiB of each segment beyond the capacity, and as much again after each restart of the full node. At the bound, a query that reaches only the sender and the full node waits until the writer truncates or stops, or space returns.

## Tests

The four tests above fail without the writer's part, and `RelayLimitScenarioTest.relaysStopAfterOneMaximumWindow` without the receiver's.

## Earlier designs

These designs were rejected by analysis. None was implemented.

- Relaying to the nodes with space first, and to a full one only if the tail stays uncommitted. It does not help in the second case, and makes a read wait for a silent node's timeout.
  A tail at the full node would also need another way to learn of the commit ([relays-beyond-capacity](relays-beyond-capacity.md)).
- Refusing records whenever a full peer has stored a relay, or counting a silent peer as full. A writer that reaches a quorum with space would stall.
- Refusing records while a relay is outstanding. Tail queries would then delay appends in a healthy cluster.
- Withholding the full node's acknowledgement. That was the stall of [relayed-records-never-acknowledged](relayed-records-never-acknowledged.md).

## On real processes

An independent tester (a model), restore part, saw a full node of 64 MiB reach 471 to 492 MiB within 40 s. The triggers were a dead node during a ZooKeeper outage, one cut link between nodes, and a relaying node of 0.3.0. A node of 0.3.0 reached 402 MiB.
With the fix it stays at 80 to 86 MiB. The writer's part alone left 431 MiB with a client and a relaying node of 0.3.0, which the receiver's part reduced to 118 MiB.
