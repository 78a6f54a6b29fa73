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

## Mass takeovers

The old limiter adapted its limit to timer lateness, and released a permit after 200 ms. Under overload it therefore admitted ever more opens. An
operation now keeps its permit until it ends or reports a fault.

Single runs of `workloads/mass-takeover.yaml` at 40,000 records/s, with three nodes and two writers on one shared 8-vCPU VM:

| Build | All 13,334 logs writable | Worst second's p99 of unmoved logs |
|---|---|---|
| Release 0.1.0 | 1,491 ms | 247 ms |
| Overlapping seals, no marker | 1,188 ms | 170 ms |
| 1,024 opens per loop through the semaphore | 1,630 ms | 823 ms |
| The same with append frames | 1,196 ms | 403 ms |
| 32 control frames per connection and loop iteration | 1,384 ms; 819 ms on a quieter VM | 187 ms; 67 ms |

A limit of 256 opens failed a simulation with disks of 100 ms, where the last opens timed out. The higher limit showed what the old one had hidden:
a node read up to 256 KiB from a connection at once, which is thousands of seals before the next append. The bound now sits there. A takeover
costs each node about 40 us of handlers on this VM, and the JVMs' compilers use as much CPU time in that second as half of the loops.

## Tails on one replica

With full windows on 13,000 logs and busy cores, 28% of the opens once took 6 to 9.5 s. `bench/AmbiguousTakeover.java` puts 64 records of 1,000 bytes of each
log on one node, pauses another, and takes the logs over, so that 832 MB pass through the client. By reading the code, the limiter is the likely cause: once
opens take 200 ms, their number is unbounded, markers overflow the 8 MiB send queue, and reads exceed their 2 s timeout and start again. At most 64 tails per loop are now copied at once.

On the VM above with idle cores, release 0.1.0 took 2.7 s, and this build 4.3 s before that bound and 5.5 s after it. In a profile no loop was saturated, but the receiving node spent three quarters
of a core on first touching its new, larger memory tier.
