# Peers report a voter that is only delayed

Topic: membership. Date: 2027-01-10. Result: Late pings no longer exclude a voter. Repair requests that time out can still exclude every node of a zone (KI-370).

## Problem

In a model's combined fault run on starved cores, both nodes of zone a were marked `DOWN` [by their peers' reports](voters-that-peers-report.md), 30 s after they had restarted with rolled-back disks. No network fault was injected.
The zone had no voter for 95 s, until the run ended. Commits continued. The exclusion lasts three generations of 300 controller ticks, so it can exceed 90 s if the controller is starved too.

## Reproduction

**Starving whole nodes did not reproduce it.** 24 simulations paused both nodes of a zone almost continuously for up to 2.5 s at a time, multiplied their CPU costs by up to 1,500, or delayed all their packets by 600 ms. Some restarted them first.
None excluded a node. The simulator delays all of a process's connections alike, so the controller finds such a node silent first.

Delaying only the zone's messages on BULK connections did. Each cell is one seed of 60 s, before the fix.

| Delay | Idle cluster | Three writers |
|---|---|---|
| 0.5 and 1 s | No exclusion | No exclusion |
| 1.5 s | Both nodes, although no request failed | No exclusion |
| 2 s | No exclusion | No exclusion |
| 2.5 s | Both nodes, although no request failed | No exclusion |
| 4 s | Both nodes | Both nodes |

## Causes

1. `PeerSynchronizer.startPass` recorded a failed comparison, without a request, once a ping was about a second late. Only a successful comparison clears that, and an idle cluster sends none. So a late ping every 10 s was a continuous failure.
2. A voter whose responses take longer than the 3 s timeout fails every request, exactly like one that receives no large packet. The controller has no limit on the exclusions per zone, and does not end one when the delay does.

**The logs do not show which cause the real run had**, or why its BULK connections were slower than its probes. It was under load, which suggests the second.

## Fix of the first cause

A comparison that is not sent now counts as failed only if the connection is closed, or has been silent for the 3 s after which that request would have timed out. A voter that is really silent is reported up to 2.1 s later.
`DelayedRepairScenarioTest` fails without that change.

## Options for the second cause

None was built. A limit of one exclusion per zone would keep the peers' tombstones when a whole zone has an MTU fault, and always with one node per zone if the last voter were exempt.
A large probe of the excluded node could tell the two faults apart, and end the exclusion early. That needs a new request.
