# Pacing new standbys

Topic: ownership. Date: 2027-01-10. Result: A member reads 16 MiB/s for new standbys, and standbys stay the default.

"VM" is an otherwise idle 32-core VM with its data on tmpfs. It runs six nodes and nine members, with 3,600 logs, 108,000 records/s, TLS and 1.5 ms between zones, which keeps 19 to 23 cores busy.

## Problem

On [nine separate machines](nine-nodes.md), the other logs' p99 during a zone's loss was 85 ms with standbys and 36 ms without. The p99 by second showed when: 219, 565, 377 and 330 ms in the four seconds from the takeover on, and mostly 20 to 45 ms afterwards.

A third of the logs lose their owner, and their standbys are promoted. Another third lose their standby. Two thirds thus need a new one, and each reads a snapshot and about 1 MB of records. The limit of four builds per member bounded the concurrency, but not the rate.
The standbys had therefore doubled the replay that they were meant to avoid. A returning zone did the same, because one plan replaced a third of all standbys, and discarded those that were ready.

I also suspected a burst of snapshots, since a new owner draws a new threshold. By arithmetic fewer than a tenth of the moved logs exceed it, at 64 KiB each.

## Options

| Option | Assessment |
|---|---|
| **A rate per member** | Chosen. Each of four permits is held until 4 MiB/s have covered its build. 16 MiB/s is a little more than a member's steady tails, and rebuilds 400 standbys in about 30 s. A permit is held for at most 1 s, so large states are not delayed for hours |
| A duty cycle, which needs no constant | Not built. A small log's build is all round trips, so 10,000 of them would take minutes without loading anything |
| The owner takes a snapshot for each new standby | Not built. It would read a sixteenth of the bytes here, but costs an open, a write and a truncation per log while a zone is down, and gains nothing for large states |
| A shorter snapshot interval | Not built. It costs opens all the time |

The price is a period in which some logs have no ready standby. A second failure then loads their snapshots, as a group without standbys does.

The coordinator replaces a ready standby only gradually: once per second, a member receives at most 1/32 of its share. A report of pending builds would be exact, but needs a feedback loop through the heartbeats.
A rebalancing also prefers logs whose standby is outside the receiver's zone, and can stay.

A leaving member gave its logs to their standbys, from which the balancer moved them to its replacement. They now go to the least loaded member if the standby already has its share.

## A returning zone

With the pacing, one run on the nine machines had 17 ms in the loss's first second, and 38 ms in its worst 10 s, against a probe of 23. But the two seconds after the zone's return had 279 and 169 ms, and only 30 and 16 ms without a group.
The resumed members learned of their eviction after 1.0 to 1.7 s, which matches. Until then each had 400 tails that were 20 s behind, about 2 GB in all, and only a standby's first build was paced.

A member whose heartbeats stall for its failure timeout now stops its standbys' tails, keeps their states, and queues them like new ones. After a pause, that timer fires before the client has reconnected.
Closing the standbys would be simpler, but an outage of the whole cluster would then discard them all. The run's one failed operation was a truncation that timed out during its owner's pause.

## What the first changes gain

They were measured together, on the VM. The pacing acts during the loss, the gradual rebalancing after the return, and the choice of the successor in the deploy. Cells list single runs, in ms.

| | Before | After |
|---|---|---|
| The others' p99 while a zone is paused | 12.6, 10.8 | 10.0, 8.6 |
| Their p99 in the first two seconds of that | 24, 22; 25, 22 | 27, 18; 18, 17 |
| Their p99 in the 8 s after the return | 35, 42 | 25, 32 |
| Moves in a deploy of all members | 6,743 | 3,714 |
| The others' worst 10 s p99 in that deploy | 17.4 | 12.1 |
| Its pause, p50 and p99 | 36, 75 | 29, 58 |

One machine has no network to saturate, so it understates the burst. In the simulator, `newStandbysReadAtALimitedRate` takes 0.1 s without the pacing.

## Standbys against snapshots alone

Each run on the VM had a warm-up of 45 s, a killed member at second 4, and a zone that was paused with its members from second 12 to 22. The warm-up's ramp leaves about 45 s of records at that time, not 60 s, which favors the snapshots.
Only the third run with standbys has the fix for a returning zone, and its host withheld a core on average. The first run without them precedes all these changes.

```sh
export TMPDIR=/dev/shm
bench/run-scenario owner-group --warm-up 45s --duration 30s --fault pause:a@12+10 \
  --set 'group.failures=[{at: 4s, processIndex: 4}, {at: 12s, zoneIndex: 0, pause: 10s}]'    # Or with --set group.standbys=false
bench/run-scenario owner-deploy --warm-up 35s --duration 55s --set deploy.at=3s --set deploy.duration=52s
```

| | Standbys | Snapshots alone |
|---|---|---|
| Killed member: until the last log serves, s | 1.45, 1.08, 1.20 | 1.45, 1.52, 1.33 |
| Lost zone, s | 1.38, 1.26, 1.24 | 2.09, 2.02, 2.11 |
| The others' p99 during the loss, ms | 10.0, 8.6, 11.8 | 13.4, 12.4, 14.5 |
| In the 8 s after the return | 25, 32, 23 | 16, 21, 16 |
| The library's CPU time per record, µs | 62, 59, 57 | 42, 42, 42 |
| The nodes' | 53, 51, 53 | 49, 47, 48 |
| A deploy's pause at the p99, before the [direct handover](direct-handover.md), one run, ms | 58 | 40 |
| Live heap per member, with three members on a shared machine, one run, MiB | 75 | 48 |

**Standbys stay the default.** Snapshots alone are cheaper and meet the 3 s on one machine, but needed 4.1 s on nine, and their time grows with the state.
The standbys' extra CPU time is mostly the reader's loop. Its profile is flat: socket reads, TLS and wake-ups. Reading periodic pages instead of pushes might halve it, and was not tried.

**The zone's return misses 15 ms in both variants.** All of it is the first second, with a p99 of 28 to 50 ms, spread over the network, the client's queue and the disk. The resumed nodes and members then catch up on the same machine, which I suspect but did not profile.

A further run on the nine machines, after the fix for a returning zone, had 191 and 100 ms in the second and third second after the return, and 43 ms in its worst 10 s, against 92 ms before.
Its p99 was already seconds before and during the loss, so it proves little.
