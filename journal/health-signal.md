Superseded in part by [cluster-size](cluster-size.md): writers send no lag reports, and health uses the controller's verdict.
Superseded in part by [slow-paths](slow-paths.md): writers also measure how long their commits wait for each voter.

# One health signal and one outlier detector

## Problem

Slowness was measured twice and judged four times. Nodes kept an fsync window for the controller and a separate timer probe for writers.
`SlowNodeDetector`, `LagDetector` and a part of `FailureDetector` judged disks and lag; each writer ran its own `DelayDetector` on a sample of
nodes, with another median, limit and memory. So `cluster health` passed on a node that all writers were leaving for lack of CPU time, and that
node kept its metadata logs.

## Decision

| Part | Job |
|---|---|
| `HealthSignal`, on each node | Queue delay plus fsync latency, both through the same `LatencyWindow` |
| `LatencyComparison` | The limit for one set of reports. It has no state, so `cluster health` uses it too |
| `OutlierDetector`, on the controller | The only class that decides that a node is at fault |
| `LagMonitor`, in a writer | What only a writer can see: its own path to a node. `WriterLagReports` relays it |

`LoopDelayMonitor`, `LagDetector`, `DelayDetector`, the writers' delay cost, their third reason to move and two fields of `NodeLoad` are gone.
`DegradationTimer` and the backoff of moves remain, because they bound the cost of a move and detect nothing. `RecoveryBackoff` remains
because every node must derive the same delay, which the runtime's jittered `Backoff` cannot give.

An interval counts with its greatest queue delay: a node that is stopped for 30 ms of every 100 has a mean delay of only 4.5 ms. That raises the
median, so the limit is 4 medians instead of 8. [An earlier limit](controller.md#bugs) that included the loop's delay caused a cascade of
replacements after 0.7 s each. Therefore only fsync can replace a node that fast; queue delay must last for 6.3 s, on a node that is not the busiest.

The cost: while ZooKeeper is down, nothing is published, and writers stay on a node that stalls for less than their lag monitor's 50 ms.

## What the existing scenarios found

| Failure | Cause | Fix |
|---|---|---|
| A recovered disk stayed `SLOW` for two minutes | The sustained sum outlasts the recent fsync latency, so the excess looked like queue delay | Slowness counts as the disk's for 5.6 s after its last slow fsync |
| A writer left a starved node after more than 8 s, in one seed of five | It waited half a second after the controller had waited 6.3 s | A published condition needs no further wait |
| A 200 ms disk was replaced beside a zone of 2 s disks | After 0.7 s, both have a sustained latency of about 80 ms. The earlier code compared the same figure, and probably passed by the phase of its timers | A node whose fsync latency is still rising is suspect, so no voter is removed beside it |
