# A failed process superseded its replacement

2027-01-09

Found by an independent tester (a model), membership part. The disk of a1 failed, and an operator started a1 on a new machine. At its next in-process restart the old process took the node back,
the healthy one exited with code 4, and the zone stayed without a voter.

**Cause.** A restart within the process was a start like any other, and a start overrides every incarnation. During its backoff the process watches nothing.

**Fix.** The process remembers the last incarnation that it wrote, in `StartHistory`. A restart that finds a later one exits with code 4, unless a rebuild assigned it, or it has the address of an own start whose outcome is unknown.
This covers the restarts after a fork too. It costs nothing.

A process that has never completed a start has nothing to compare with, and still wins once it reaches ZooKeeper. Its predecessor's delayed write looks the same as a successor's start.

**Tests.** `NodeStartupTest.restartOfFailedProcessDoesNotSupersedeItsReplacement`, and the case after it for the two exceptions. Simulated nodes keep the history across their restarts.
