# A delayed rebuild was written after a later one

2027-01-09

Found by the simulator: seed 58120276 on 7597fedc, and seed 7600242 with forced metadata faults. "The rebuilt state reuses a version or generation".

**What happened.** All nodes promised rebuild R1, whose process then waited 0.3 s for the store. They promised the greater R2, which was written. The store was restored to exactly the value that R1 had read, so R1's compare-and-set succeeded.

**The oracle was wrong.** It required each rebuild to exceed every state written before it. No protocol can ensure that: R1's process may pause directly before its write, and a restore reproduces any value, also one
that R1 has reserved first. The result equals a run that the oracle always allowed: R1 is written in time, no node reads it, R2 is written, and a backup of R1 is restored. Nodes that have promised R2 refuse R1 in both.

**Change.** `RebuildOrder` follows the promises in the nodes' answers. A rebuild counts as a restore only if it was first promised before any greater one was written, and no node first promised it after a greater one.
It must still exceed every history below R2, and the next rebuild must exceed R2. Any other rebuild is checked as before. The product is unchanged.

**Tests.** `RebuildOrderTest.refusesDelayedWriteOfEarlierRebuild` shows that the nodes refuse R1, rebuild above R2 and keep all records. `DelayedRebuildOracleTest` shows the limits of the exception.
Seed 58120276 passes on its commit with this change alone.

## The same message after a repeated initialization

Seed 1130 on 3ff7a56b has another cause, also in the oracle. The only node that had ever stored a state lost its disk, and the store was erased after two unread rebuilds. The simulated operator therefore repeated `cluster init`.
The real command creates a new cluster id, but the simulator keeps it, so the oracle required the new cluster's first rebuild to exceed those of the earlier cluster. It now exempts exactly the states written before that initialization.
The seed passes on its commit with the two oracle changes alone.
