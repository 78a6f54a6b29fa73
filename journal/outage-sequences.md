# The simulator checks progress during outages (2027-01-08)

## Problem

100,000 seeds passed on release 0.2.0, yet an independent check found two faults of the membership rule on real processes. One lost acknowledged records when a zone
was rolled back with its ZooKeeper server after two successive zone outages. The other stopped partitions when one more node died during a zone outage. The simulator could find neither:

- Its fault model excluded a metadata restore that undoes a join, together with a loss of disk data. That limit described the weakness of the rule, not of the hardware.
- It checked progress only after every fault had ended.
- Its faults were independent and lasted at most 6 s, so a chain of five in a given order almost never occurred.

## Decision

A new kind of round, `OutageSequence`, keeps a set of nodes that are down and changes it step by step. `AvailabilityChecker` runs one writer per partition between the steps.

| Option for the progress condition | Assessment |
|---|---|
| Check during the independent random faults | Lost frames, slow disks and dropped message types make "healthy node" undecidable |
| Ask the membership rule whether it may wait | Exact, but a rule that waits too often passes by its own definition |
| Forbid waiting after any single fault, once the cluster has had time to adapt | Independent of the rule, but silent about overlapping faults |
| **Both** (chosen) | The second guards the first |

Single steps would reach the rollback case in about one of 10,000 sequences, by estimate. Two compound steps therefore fail one zone and bring back another, with or without a rollback in between.

Operator commands run at arbitrary moments in both kinds of round. `trust-disks` names only disks that hide no loss. The node that it gives up is a lost disk, so that round destroys no further data.

## Result on the old rule

Of 3,000 sequences, 165 stopped with a healthy majority of zones. Two others lost an acknowledged commit after a zone and the metadata store were rolled back
(seed 1852: a node joined without a committed position; seed 1925: a query returned an earlier epoch and end).

## Wrong guesses

- The oracle reported a minority of copies after a true `trust-disks`: the node that was given up had copied its directory and then erased it. That is the intended behavior, so a kept copy now counts.
- The new check that no read returns truncated records failed for a fenced writer's own replay. That replay is a part of the writer's open, and is exempt from later owners' truncations.
- The independent condition failed on the new rule when two of a zone's three nodes were dead and another zone then failed. The survivor had taken only twice its share of partitions, so its zone
  was out of the others' commit sets. The condition now treats a zone with fewer than half of its nodes as not adapted; the rule's own condition still applies there.

## CPU cost

Tasks took no simulated time, so an overload could not sustain itself. `CpuCost` now charges for tasks, messages, bytes and calls to the event loop, and a busy process queues its events. Measuring the
thread's real CPU time would also see pure computation, but a seed would no longer determine its run. With 4,000 logs on processors 40 times slower than one core, the code of that day drained a
loss of quorum of 10 s in 8 s. With 8,000 logs and a factor of 50 it took 29 s. With 10,000 logs, a factor of 100 and tombstone generations of 10 s, latency had not returned to normal after 40 s.
