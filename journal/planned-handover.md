# Planned handover

2027-01-08

## Problem

A moved shard takes no payments until its new owner has opened and replayed it. In `rolling-deploy` that took 1-2 s, although an idle takeover takes 9 ms.
A prototype in the load generator separated three causes for 400 logs: at once from a cold JVM the p50 was 1,020 ms, after 200 scratch opens 332, after 8,000 of them 156,
and warm and spread over 2 s 21. The third is the replay, which starts only after the open.

## Decision

No rule and no node behavior changes. Everything except one pause in the opener is built on the public API, so it works unchanged with a callback executor and in the simulator.

- **Warm-up on real scratch logs.** The node's in-memory warm-up cluster would put the server into the client's dependencies. Random names would leave a metadata log behind
  at every start, so the names are fixed, and carry `puffin-warm-up-` so that a prefix such as `ledger/` cannot reach `ledger/0`.
- **The standby is a tail, and then the writer's replay.** The tail stops when the open returns, and the replay starts at its next sequence once the last handler call has returned.
  Usually nothing is left. Running both and dropping duplicates needs a lock around the handler, which would block a writer's I/O thread and can deadlock with the application's locks.
- **The open pauses between steps 1 and 2 of R9.** Step 1, `Seal(1)`, is refused by an existing log and fences nobody, so it runs while the old owner drains. To the nodes the pause is a
  network delay, which the protocol already tolerates, so no new safety argument is needed. A stale promise or segment costs the usual retry.
  Taking the epoch from the standby's tail was rejected: R9 overlaps the two seals only if a *quorum* reported the same promise, and a push comes from one node.
  So a killed owner's takeover keeps the discovery round trip.
- **After the release come two round trips**, the seals and the entry, and then the first append. Fewer would need the old owner to commit its successor's entry, which is a new rule.
- **Pacing is a window, not a rate**, so it adapts to the round trip and the load. A dead owner would cost one release timeout per window, so the first failed release starts all remaining turns.
  Each is still asked, so a live owner that refused one log loses no append of the others.
