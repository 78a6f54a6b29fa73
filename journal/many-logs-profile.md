# A profile of 400,000 logs, and the cost of a truncation

2027-01-08

## Problem

`many-logs` offers 400,000 records/s and up to 40,000 truncations/s to three nodes. It was [overloaded in every run](figures-0.3.md) and had never been profiled. The target is a p99 of 7.5 ms, **and it is still missed.**

## Profile

We sampled one node with async-profiler on an 8-core VM, with 400,000 logs at 150,000 records/s. Each column is one run of 25 s, in percent of the loop's samples. The loop was 70 to 85% busy.

| Work | Before, in the first 25 s of load | After, from 30 s on |
|---|---|---|
| Records: rows, checksums, copies, index, watermark | 14 | 20 |
| Truncations: acceptance, commit, release | 22, of which 5 are lookups by id | 25 |
| Creating each segment at its first use | 17, of which 10 are the partition's tree | 0 |
| Checkpoints and other visits of the store | 9 | 31 |
| Sockets and the handoff to the disk thread | 15 | 14 |

The columns show two phases and are no comparison of the builds. Nearly all of the first four rows is dependent cache misses: 780,000 replicas take 580 MB.

**The bound.** A record costs the loop 1.2 us, which is 48% of it at 400,000 records/s. About 35,000 truncations/s at 7.3 us add 26%, and sockets at least 10%. That leaves a sixth for creating segments and for checkpoints,
which need more. Under load, maintenance gets 1/17 of the loop, so a checkpoint is late and its files stay in use. The loop is therefore saturated at this rate, and a p99 of 7.5 ms needs truncations at the cost of a record, and checkpoints that skip unchanged logs.

## Changes

| Change | By itself |
|---|---|
| A frame's replica is found by its handle in an array, and the release keeps its reference | Removes three lookups by id per truncation; see the next table |
| The client's truncation has no child scope, no list of operations and no hash entry, and a log without closed segments has no release tracker | See the next table |
| A heap limit of 8 GiB or more starts at 2 GiB instead of 768 MiB | On 32 cores, a node's longest pauses in one run were 200, 224 and 400 ms from 768 MiB. In one run from 4 GiB, the longest was 31 ms. The machine below has 7.8 GiB per node, so it gets no gain |

*A mistake:* the array first grew by `ObjectArrayList.size`, which allocates the exact size. Creating segments became quadratic, and three runs acknowledged 21,000 to 33,000 records/s. The tests and 5,000 seeds passed with it.

The truncation's cost was measured [as before](truncation-in-segment.md#measurements), but with the logs in random order. These are the medians and ranges of passes 3 to 7 of three alternating runs, in us of process CPU time.
The later build also has the audit log and timestamps.

| | e5e59fbb: record; truncation | Now: record; truncation |
|---|---|---|
| One node | 2.9; 9.5 (7.5-11.3) | 2.9; 7.3 (6.2-9.3) |
| Client | 4.8; 10.8 (7.6-16.9) | 5.0; 6.4 (5.6-17.0) |

A truncation now costs the client 1.3 records and a node 2.5. The node still visits the replica's objects three times and writes its state three times.

## Options that were not built

| Option | Why not |
|---|---|
| Truncation fields in the live row | It would remove about half of a truncation's samples, but needs a journal entry of its own and a digest that is linear in the truncation index |
| Software prefetching | It was [deleted](node-deletions.md) because it gains nothing at the designed load |
| Segments in hash order, without the tree | Joins page through replicas in the order of their ids |
| Creating a segment at its open | It moves the cost into the takeover and out of the measurement, and removes nothing |

## Results on 32 cores

`bench/run-scenario many-logs --set finalCheck.logFraction=0.01`, alternating, on two fresh VMs. The first had a build with the larger initial heap, and the second the final one. No completed run had a violation. Failures include the warm-up's.

| | 9ff66016 | Now |
|---|---|---|
| **On the virtual disk:** thousand records/s acknowledged | 201, 239, 203 | 210, 380, 226 |
| Highest write time, ms | 14, 11, 11 | 13, 4.5, 15 |
| Node CPU per record, us | 30.3, 19.1, 20.2 | 20.1, 11.3, 19.1 |
| **With `TMPDIR=/dev/shm`:** thousand records/s acknowledged | 299, 400, 296 | 394, no result, 400 |
| p99, ms | inf, 33, inf | 2,212, no result, 14.1 |
| Failed appends | 3,374,538; 8,061; 2,076,723 | 1,176; no result; 608 |
| Node CPU per record, us | 28.2, 17.1, 25.7 | 12.5, no result, 11.7 |
| Library CPU per record, us | 10.6, 6.7, 12.6 | 5.5, no result, 5.4 |

The run without a result reached its limit of 80 s, while its vCPUs waited 39 s for the host. The p99 of 2,212 ms comes from one second, the last, which was not traced; the others had 9 to 58 ms.

On the disk, every run of both builds is overloaded, and each has seconds in which a write takes several milliseconds. Without the disk, the nodes' loops are 99% busy and carry the load with no reserve.
