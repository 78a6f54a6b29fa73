Superseded in part by [iteration-shares](iteration-shares.md): the cause in the run with a dead node is known and fixed.

# Why writers stay on a slow path

2027-01-09

## Problem

With a zone down, the p99 [recovered from a slow path after 1 to 6 s](delay-estimator.md#slow-paths). The destination's load limit was a suspect, but no run had been traced.

## Runs

Commit 6c91108e, with a temporary trace of each poll, decision and move. One 32-core machine that other work shared: six nodes, nine writers, 40,000 logs, 200,000 records/s, TLS.
These are the scenarios of `bench/run-scenario` on a shorter timeline: zone a pauses at second 4, the second fault starts at 11, and both end at 18.
Each ran once. The lost zone's replay was still running at second 11, and **the p99 exceeded the 15 ms target before any fault**, so the runs show causes, not the product's latency.

| Second fault | p99 before any fault, ms | p99 of seconds 11 to 17 | Failed appends | Failed operations | Unverified logs |
|---|---|---|---|---|---|
| `slow-path` | 24.8 | 53, 65, 46, 63, 22, 20, 21 | 0 | 1 | 10 |
| `slow-node` | 29.6 | 30, 33, 27, 29, 32, 35, 54 | 11 | 1 | 19 |
| `pause:b1`, a dead node | 31.6 | Over 1% of the appends failed in each | 275,359 | 27 | 228 |

No run reported a violation, with a final check of 1% of the logs. The first two runs reported tails that fell behind the 3 s of retention. The unverified logs were not examined.

## Findings

- **The load limit keeps the busiest I/O thread on the slow path.** Two threads of one writer used that path. The one with 9,947 KiB/s moved 0.23 s after the fault.
  The one with 22,915 KiB/s stayed until the end: `LoadLimits` refused it in six polls. At the first, the destination would have reached 123,576 KiB/s against an estimated saturation of 116,301,
  while the source was carrying 126,317. The lighter thread's move then raised the destination's load further. So the limit moves light threads first, the opposite of the intended order.
- **A slow node is hardly left at this sizing.** Two threads moved, and 59 limited decisions moved nothing. The other node of the zone estimated its saturation at 129,000 KiB/s, and the zone's load was about 236,000.
  If that estimate is right, the refusals are correct, and this scenario needs more nodes. The true capacity was not measured.
- **A single round trip can veto a move.** The destination's poll must take under half of the current delay. The first polls, 0.16 s after the fault, had 3.8 ms against a delay of 6.2, which cost 70 ms.
  A later one had 7.9 against 15.5. After each refusal by the limit, the next poll came a second later.
- **The cluster did not recover from the dead node within its 7 s.** The node was the controller. Another took the role after 0.5 s, and started to move 512 partitions after 0.7 s. Writers changed their
  preferred partition 20 times, from 0.6 s on. But the p50 was 3.6 s, the remaining node of the zone answered a poll in 141 ms, and the controller reported that no partition depends on a removed voter only after the node had returned.
  An overload of the remaining node is the suspect, since moves away from a failed voter have no load limit. It was not isolated.

## Not done

Nothing was changed, and **the target is missed**. `narrow-path`, the full timelines and 0.2.0 were not run.

The next measurement is the rate that one node really sustains with these writers. `CapacityEstimator` extrapolates CPU time linearly, which is too low if batches grow with the load.
That figure decides between correcting the estimate and sizing the scenarios with three nodes per zone.

## Later attempts

- The dead node's cause was [starved joins](iteration-shares.md), and is fixed.
- 28219d5c lets a writer move if the destination stays below its source's load. In three runs each of `slow-path`, the p99 stayed at 19 to 22 ms for the whole fault with and without it, and the writer did not leave. It was not kept.

Traces of three more runs on a dedicated VM explain that. The writer detects the path (15 ms, against a round trip of 1 ms to the other node), and the load limit refuses every move.
Both nodes carry 107 to 122 MB/s, and each estimates its saturation within 7 MB/s of its present load. A loop that never idles makes its batches larger as the load grows, so its CPU time does not
show its reserve: at 147 MB/s, a node estimated its saturation at 147, and still answered polls in 1 to 4 ms.

| Limit of the destination | `slow-path`: worst 10 s p99, ms | `slow-node`: the same |
|---|---|---|
| **The estimated saturation** (kept) | 21.1, 20.9, 21.9 | 20.9, 21.2, 22.1 |
| The zone's mean plus two writers (3e0e1887) | 18 to 22 in every second. In two runs the busiest thread moved, and the light ones stayed | Not run |
| The zone's mean plus half (fddd4e43) | 17.7, 9.47, 10.7 | 21.0, 109, 25.2; worst second 506 |

The first and last rows alternated. The last one leaves a slow path within a second, and meets the target in two of three runs. **It was not kept**, because the writers of a slow node then overloaded its neighbor in one run,
and it fails `writersThatLeaveALaggingNodeTogetherStayWithinItsNeighborsLimits`. Two of the six runs of the kept code had three failed appends each, whose cause was not recorded; no run had a violation.
With these nine writer processes, the worst second of the zone loss itself was 72 to 1,393 ms in both designs.

What remains to be built is an estimate that separates an iteration's fixed cost from its cost per record.
