# A node that answers needs evidence against it that load cannot explain

Topic: membership. Date: 2027-01-10. Result: KI-370 and KI-381 are fixed, and so is the stalled read of KI-492. Each symptom counts only if load cannot produce it.

## Problem

Three signals removed healthy nodes under overload. Each took the absence of a timely result for a fault.

| Signal | What load does | Evidence that is now required |
|---|---|---|
| A severe fsync latency without a saturation result ([KI-381](crowded-writers.md)) | The probe's result comes after the verdict | A latency that does not depend on the size: two slow empty commits, or eight slow small ones. Until then, a series of large commits counts as saturation |
| Repair requests that time out after 3 s ([KI-370](delayed-voters-are-reported.md)) | A response takes 4 s | No response at all. The timeout is 6 s, above the 5 s after which a silent connection is closed, and starts again with each response to an earlier request |
| A read that takes 10 s (KI-492) | The read waits behind writes | 10 s on a disk that is not saturated, or 80 s on one that is |

The node that measures a signal enforces the rule, so no report changed, and a controller of 0.4.0 profits too. The separate tolerance for unsent requests is gone: they fail only if the connection is closed.

## The property test

`RandomOverloadScenarioTest` gives all nodes the same disks, processors and links, overloads them unevenly with random limits, and delays a zone's BULK messages. No node may be marked.
Its first version failed 18 of 60 seeds before the change.

| Step | Failing seeds | What the failures showed |
|---|---|---|
| Saturation is presumed until one empty commit is slow | 12 of 60 | One probe can wait behind a checkpoint. The result also expired after 3.5 s, while the latency is remembered for 5.6 s |
| Two slow probes, and a lifetime of 6 s | 3 of 60 | The probe timed a commit that had begun before the disk was idle |
| The probe lets that commit finish | No `SLOW` in 120 | `BusyDiskScenarioTest` failed: a disk of 50 ms stayed excused once its large writes had ended |
| Two slow small commits end the saturation | | A healthy disk that compacts was marked |
| Eight do | 2 of 80 | See below |

The test's ranges were narrowed twice between those rows, so their counts are not strictly comparable:

- Disks have at least 4 MB/s instead of 2. Two background writes of 1 MiB otherwise take longer than the stall timeout, and look like a stall.
- The pending appends cost at most 100 ms of CPU time. A simulated loop handles events in arrival order, so a longer backlog makes the node silent, whereas a real loop bounds its iterations.

## Costs and limits

- A disk with a high fixed latency and large commits is replaced after about ten of its commits, if that is later than 0.7 s. A disk that stalls within 6 s of a saturation is marked `DOWN` after 2.1 s, instead of `SLOW` after 0.7 s.
- A voter that ignores one request type is reported about 3 s later.
- A node that is silent for 0.7 s is still marked `DOWN`, whatever the cause. Waiting longer would prolong every failover.
- None of this ran under an overload of real processes.
