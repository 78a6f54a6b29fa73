# A disk without a cluster state keeps its rebuild promise

Topic: verification. Date: 2027-01-10. Result: The promise is stored without a state too, and the simulated operator takes two more steps of the manual.

Two of 105,000 fresh seeds failed on 0.3.1, and a third among 6,000 more. One was an error of the product, and two were errors of the simulated operator.
A model traced them and wrote the fixes, and another model reviewed those.

## 740015774: the product

Only a0 had ever stored a cluster state. Four nodes promised a rebuild, whose state was written and lost again before any node had read it. Then a0's disk was rolled back, which the fault model allows,
and the other three restarted. They reported no promise, and a second rebuild with an earlier clock wrote version 25,761,347 after 3,153,719,509.

`RebuildPromise` stored the promise as a flag of the node's copy, so a disk without a copy kept it only in memory. The planner still counted such a node as reached. No record is lost,
but the nodes need an operator if the first rebuilt state returns from a backup. `EmptyDiskPromiseTest` reproduces that with three zones.

| Option | Assessment |
|---|---|
| Do not count a node without a copy | A new cluster, or one with a replaced disk, could never rebuild |
| Store the promise only from feature level 6 on | A node without a copy does not know the level |
| Store a placeholder state, which 0.3.1 can decode | 0.3.1 would take it for a history, and merge its memberships |
| **Store only the 8 bytes of the promised version** (chosen) | No encoded state is that short, so the value is unambiguous. The node's first state replaces it |

**Rollback.** 0.3.1 cannot decode the 8 bytes, so it refuses to start on such a disk, before it changes anything. That is safer than a start that forgets the promise. The value exists only between the promise and the node's
next successful start, so the remedy is to finish the rebuild with this release. The first proposal was to format the node, which is wrong for a disk whose two copies of the state were damaged: it still has records.

## The simulator

| Seed | Cause | Repair | Why the simulator is as strict |
|---|---|---|---|
| 740018230 | b1 was registered, b0 was destroyed, and a restore undid the registration. The operator adds a node to a zone without one, but only a drain started that check | A destroyed node starts it too | It adds a node only if every node of the zone is destroyed or unregistered. A node that exits for another reason still fails the run |
| 913003456 | The rebuild refused 137 times and advised restarting a node of 0.3.0, which the operator never did | It follows that advice | It restarts only the node that the message names, and the restart is a further crash. The step was later deleted with the support for 0.3.0 |

The simulated `cluster init` now also formats a disk that holds only a promise, as the manual prescribes. The oracle keeps its histories, so it would report a record that this loses.

In 740018230, b1 reported that it had been removed from the cluster, which misled the first analysis. The message now names the restore too.
