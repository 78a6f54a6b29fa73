# An open waited 3 s for an unresponsive tail holder

2027-01-08. No rule changes.

## Problem

On nine nodes at 300,000 records/s, one zone was paused at the instant at which the survivors opened its 3,334 logs. The opens had a p99.9 of 0.3 s, but in 6 of 14 runs
one to three of them took 3.13 to 3.28 s. Four runs of release 0.2 had a maximum of 0.61 s, so the event-driven `QuorumCall` was the first suspect. **That guess was wrong**: the release has the same stall.

## Cause

Zones A and C store an uncommitted tail that zone B lacks. A and B grant the seal first, so the marker names A as the holder. A is then paused. B's read from A ends only at
the 3 s peer timeout, and the opener's request to B has the same timeout. The opener chose again only if C's late grant allowed a *shorter* tail ([tail-copies](tail-copies.md)).

## Decision

The opener also chooses again, at a recovery epoch (R25), if a voter has to fetch, the holder is unresponsive, and a quorum is responsive without it.
R25 permits that retry at any time, so the safety argument is unchanged. An unresponsive node receives no seal, so it is not the next holder.

Simulated time from the pause to the last open, in `PausedHolderScenarioTest`:

| Scenario | Release 0.2 | Before | After |
|---|---|---|---|
| One log, scripted order, 5 seeds | 2.97 to 3.05 s | 2.97 to 2.99 s | 0.30 s |
| 200 logs, 40 pause offsets from 0 to 9.75 ms | Not comparable: its simulator has no CPU cost | 22 offsets above 1 s, typically 3.1 s | At most 0.54 s |

Two options were rejected without measurement:

- Ending a peer read when its channel becomes unresponsive. A slow link to the only holder could then never deliver a large tail.
- The ordinary 400 ms timeout for a fetch. Every slow copy of a mass takeover would be requested twice.

## Limits

The nine-node run was not repeated, and no trace proves that its slow opens took this path. A voter whose responsive holder fails its read still asks the next source,
and waits 3 s if that one was paused within about the last second.
