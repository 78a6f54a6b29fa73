Its figures are superseded by [handover-floor](handover-floor.md).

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

## Measurements

One VM with 8 vCPUs ran three nodes, ZooKeeper, the delay proxy and all clients: `local start --tls --zone-rtt 1500us`. It was short of CPU (a load of 13 in one sample), the proxy alone used a core, and
a plain append of the deploy runs had a p50 of 5.3-6.8 ms. `bench/HandOverLogs.java` measures from the old owner's last commit, or its kill, to the new owner's first. The old owner and a bystander each append 5,000
records of 256 B per second, and the release travels over a pipe. For 0.2.0 its two methods that use the new API were removed. All figures are ms, and each cell lists every run. **Every target is missed.**

| Case and arguments | 0.2.0, cold | Warm, with standbys | Target |
|---|---|---|---|
| One log of 30,000 records: `released standby 20 30000 1` | 690, 593, 582 (one log each) | p50 15.2, 12.8, 13.1; worst of 20: 51, 23, 39 | p99 15 |
| 1,000 logs: `released standby 1000 100 1000` | p99 2,098, 2,125, 1,750 | p50 22.8, 22.3, 22.2; p99 44, 44, 38; all moved in 2.1-2.3 s | p99 25 |
| 400 logs of a killed owner: `killed standby 400 100 400` | p99 1,301, 1,124, 1,118 | p99 68, 105, 85, and 112 in the sweep below | 60 |
| 13,334 such logs, by one client, one run | p99 3,660 | p99 1,443 | 250 |
| `rolling-deploy` and `planned-deploy`, from the order | p50 1,073, 1,171, 1,049; p99 1,630, 1,425, 1,761 | p50 26, 29, 28; p99 84, 118, 227 | p99 25 |
| Worst 1 s p99 of unmoved logs, first three rows | 12-24 | 7-18, and once 32 | 15 |
| The same with 13,334 logs; in the deploys | 60; 49, 39, 68 | 24; 55, 31, 34 | 15 |

The deploys were scaled down with `--nodes-per-zone 1 --rate 10000 --logs 1200`, and the full size was not run. A third of their logs belong to a killed process and move at once, which probably makes the p99.
The cold scenario on the new build, once, had a p50 of 1,466 and a p99 of 1,933, so it gains nothing; that is above the three runs of 0.2.0, and was not repeated.
The 13,334 logs are not the target's case, in which several survivors share them, and that client's further I/O threads started cold. Two further runs never started, because a port was in use.

A single log pauses for 13-15 ms, which is about its three round trips with an fsync each on this machine. Less needs a rule that removes one of them.

What each part gains, in single runs:

| Change | Result |
|---|---|
| Warm-up rounds, for 400 killed logs with standbys: 0, 128, 512, 2,048 | p99 782, 202, 219, 112; the preparation took 2, 3, 8 and 16 s |
| The warm-up without standbys (`killed prepared 400 0 400`) | p99 410, with the replay of some 20 s of appends |
| Window for 1,000 logs: 4 (512 rounds), 16 (512 rounds), 16, 64 | p50 16.5, 27.9, 22.8, 32.0; all moved in 6.5, 2.8, 2.3, 0.9 s |

The overlap of step 1 was not timed by itself; a scenario checks that both seals leave in the first round after the release.
The guess that the warm-up takes 3 s was wrong: it took 8-18 s here. The preparation also has a cost: until the move, the bystander's worst 1 s p99 was 17-111 ms, against 15-39 while a cold client only waited.
With 13,334 standbys starting at once it was the 111.

## Checks

`HandoverScenarioTest` failed for each of three mutations: no pause before the seal, no replay of the remainder, and pacing that continues after a lost owner.
`verify faults` ends a sixth of its ownerships through a standby, and one run of 60 s with six kinds of process and network faults found no violation. The simulator's random workload has no standbys yet.
