# A node that answers needs evidence against it that load cannot explain

Topic: membership. Date: 2027-01-10. Result: KI-370, KI-381 and both cases of KI-492 are fixed. A symptom counts only if load cannot produce it. Three of 80 random overloads still mark a node (KI-570).

## Problem

Three signals removed healthy nodes under overload. Each took the absence of a timely result for a fault.

| Signal | What load does | Evidence that is now required |
|---|---|---|
| A severe fsync latency without a saturation result ([KI-381](crowded-writers.md)) | The probe's result comes after the verdict | A latency that does not depend on the size: two slow empty commits, or eight slow small ones. Until then, a series of large commits counts as saturation |
| Repair requests that time out after 3 s ([KI-370](delayed-voters-are-reported.md)) | A response takes 4 s | No response at all. The timeout is 6 s, above the 5 s after which a silent connection is closed, and starts again with each response to an earlier request |
| A read that takes 10 s (KI-492) | The read waits behind writes | 10 s on a disk that is not saturated, or 80 s on one that is |
| A latency above 4 times the median | Idle nodes set the median | If other nodes write at least half as much, one of them is 4 times as fast |

The controller checks the last row. The node that measures a signal enforces the others, so no report changed. The separate tolerance for unsent requests is gone: they fail only if the connection is closed.

## The property test

`RandomOverloadScenarioTest` gives all nodes the same disks, processors and links, overloads them unevenly with random limits, and delays a zone's BULK messages. No node may be marked.
Its first version failed 18 of 60 seeds before the change.

| Step | Failing seeds | What the failures showed |
|---|---|---|
| Saturation is presumed until one empty commit is slow | 12 of 60 | One probe can wait behind a checkpoint. The result also expired after 3.5 s, while the latency is remembered for 5.6 s |
| Two slow probes, and a lifetime of 6 s | 3 of 60 | The probe timed a commit that had begun before the disk was idle |
| The probe lets that commit finish | No `SLOW` in 120 | `BusyDiskScenarioTest` failed: a disk of 50 ms stayed excused once its large writes had ended |
| Two slow small commits end the saturation | | A healthy disk that compacts was marked |
| Eight do | 2 of 80 | Three nodes were equally slow at the same load, beside idle ones |
| The comparison with loaded nodes; writers that [move by measured latency](../docs/develop/client.md#placement) were merged at the same time | 5 of 80 | Four had processors 100 or 200 times slower than a core |
| That comparison must hold for the whole 5.6 s | The same 5 | No gain, so it was removed |
| Processors at most 50 times slower | 3 of 80 | Not traced: KI-570 |

The test's ranges were narrowed three times between those rows, so their counts are not strictly comparable:

- Disks have at least 4 MB/s instead of 2. Two background writes of 1 MiB otherwise take longer than the stall timeout, and look like a stall.
- The pending appends cost at most 100 ms of CPU time. A simulated loop handles events in arrival order, so a longer backlog makes the node silent, whereas a real loop bounds its iterations.
- Processors are at most 50 times slower. The simulated fsync latency seems to include the loop's backlog: it was 24 to 39 ms on lightly loaded disks. A real one is measured at the device.

The committed test runs the first 20 seeds. A change of timing can bring KI-570 into them.

## A node that stayed `DOWN`

In 2 of 16 seeds of `OverloadedClusterScenarioTest`, a node stayed `DOWN` for 6 to 7 s after its last pause. It reported a slow fsync, apparently one that had spanned the pause, and was idle, so no later sample replaced that one before it expired.
A node that is published as `DOWN` and has such a sample now probes its disk, as a `SLOW` one does. `idleNodeIsHealthySoonAfterASlowCommitAndAPause` tests that.

## Costs and limits

- A disk with a high fixed latency and large commits is replaced after about ten of its commits, if that is later than 0.7 s. A disk that stalls within 6 s of a saturation is marked `DOWN` after 2.1 s, instead of `SLOW` after 0.7 s.
- A voter that ignores one request type is reported about 3 s later.
- A node that is silent for 0.7 s is still marked `DOWN`, whatever the cause. Waiting longer would prolong every failover.
- None of this ran under an overload of real processes.
