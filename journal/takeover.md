# A takeover in four round trips

## Problem

A takeover through its first append took six round trips, five of them with an fsync: a probe for the epoch, the metadata log's seal, the
segment's seal, the marker, the entry and the append. An idle log now takes four, three with an fsync. A log with an uncommitted tail, or with a zone down, takes five.

## Options

| Option | Assessment |
|---|---|
| Each node grants its promise plus one, so no probe is needed | Unsafe for progress: such a seal, delayed on a paused node, would fence a later, legitimate writer (R12) |
| The seal doubles as the marker | Loses records: a short tail at the new epoch would outrank a longer committed one |
| Send the marker and the entry together | Loses records: if only the entry survives, on a minority, a second opener can commit a longer tail that a reader delivers, and a third adopts the entry's shorter end |
| **Seal the segment together with the metadata log** (chosen) | The probe's refusals carry the last entry |
| **Omit the marker if all zones agree** (chosen) | Needs the slowest zone, so the opener waits for it only as long as the quorum took |

## Why it is safe

**Overlapping seals.** A seal only raises a promise. What must be unique is the sender of an epoch's marker, and the opener uses the segment's
grants only after the metadata log has granted the epoch and listed that segment. A loser's seal at the same epoch fences the same writers. If the opener
dies with only the segment sealed, a later one must not choose a lower epoch, so the seals overlap only if a quorum reported the same promise.

**No marker.** A marker makes one of several possible tails final. If the voters of all zones have promised the epoch and none is beyond a committed
position T, only T is possible: no voter accepts further records, and a joiner copies only from them. The entry then closes the segment with T's
own epoch, as a roll does. A quorum is not enough, because the remaining zone may hold a longer tail;
`TakeoverScenarioTest.agreeingQuorumNeedsAMarkerWhileOneZoneIsSilent` has that case.

## Result for idle logs

`workloads/idle-takeover.yaml`, with three nodes and two writers on one shared 8-vCPU VM, shows **no gain**: p50 and p99 through the first append were 5.3 and 8.8 ms for
release 0.1.0, and 5.0-5.5 and 10.2-10.7 ms in three runs with these changes. The target is a p99 of 5 ms. A single append was also slower in those builds, 1.2-1.5
against 1.0 ms, so a takeover fell from 5.2 appends' time to 3.6-4.1. It was not measured on an idle machine.

## Mass takeovers

The old limiter adapted its limit to timer lateness, and released a permit after 200 ms. Under overload it therefore admitted ever more opens. An
operation now keeps its permit until it ends or reports a fault.

Single runs of `workloads/mass-takeover.yaml` at 40,000 records/s, with three nodes and two writers on one shared 8-vCPU VM:

| Build | All 13,334 logs writable | Worst second's p99 of unmoved logs |
|---|---|---|
| Release 0.1.0 | 1,491 ms; 987 ms on a quieter VM | 247 ms; 64 ms |
| Overlapping seals, no marker | 1,188 ms | 170 ms |
| 1,024 opens per loop through the semaphore | 1,630 ms | 823 ms |
| The same with append frames | 1,196 ms | 403 ms |
| 32 control frames per connection and loop iteration | 1,384 ms; 819 and 1,036 ms on the quieter VM | 187 ms; 67 and 122 ms |

The result equals the release within the noise, and misses the targets of 0.5 s and no spike.
A limit of 256 opens failed a simulation with disks of 100 ms, where the last opens timed out. The higher limit showed what the old one had hidden:
a node read up to 256 KiB from a connection at once, which is thousands of seals before the next append. The bound now sits there. A takeover
costs each node about 40 us of handlers on this VM, and the JVMs' compilers use as much CPU time in that second as half of the loops.

## Tails on one replica

With full windows on 13,000 logs and busy cores, 28% of the opens once took 6 to 9.5 s. `bench/AmbiguousTakeover.java` puts 64 records of 1,000 bytes of each
log on one node, pauses another, and takes the logs over, so that 832 MB pass through the client. Single runs on the VMs above:

| Build | 8 cores | 4 cores | 2 cores |
|---|---|---|---|
| Release 0.1.0 | 2.4, 2.7, 2.8 s | 6.4 s | 9.3 s |
| No bound on concurrent copies | 4.1, 4.3, 5.2 s | Opens time out at 10 s | |
| **64 copies per loop** (kept) | 5.2, 5.4, 5.5, 6.7 s | 8.0 s | Opens time out at 10 s |
| The same with a 256 MiB cache | 4.4 s | | |
| The same, and nodes relay no sealed tail and none during a barrier | 5.6, 8.0 s | 9.6 s | |

**These builds were slower than the release.** The first guess was the limiter's expiring permits together with the 2 s read timeout. But the release reaches
6 to 9 s simply by having fewer cores, and removing the expiry did not help. All eight cores are busy, over three of them with the JVMs' compilers, so
the time follows the CPU spent per byte. First touching the larger memory tier explains about a second of the regression. The profile and the later fixes are in [tail-copies.md](tail-copies.md).

## Later figures

Single runs on 10 vCPUs of a shared machine, whose disk other benchmarks used at the same time. **Both targets are still missed.**

| Run | Result |
|---|---|
| `idle-takeover`, p50 / p99 | 5.0 / 11.1 ms, of which the append alone has 1.3 / 4.5 ms. A second run: 4.7 / 7.4 and 1.3 / 2.3 ms |
| Two takeovers of 13,334 logs at 100,000 records/s, three nodes, one writer process | Writable after 926 and 623 ms. The p99 of unmoved logs was 41 and 32 ms in those seconds |

An idle takeover costs 3.8 appends, so its four round trips explain it, and none of them is paced. At 100 takeovers per second every thread
sleeps between them, and each round trip has six wakeups. Even the median is at the target, so only a faster append or fewer round trips can meet it.
In the mass takeover the first round runs cold code, and the writer also collected garbage for 26 ms during the run.
