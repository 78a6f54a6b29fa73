# The control plane leaves the append loops

Topic: membership. Date: 2027-01-10. Result: Planning and the state's codec run on other threads, and the loops visit only changed partitions, mostly in slices. The nodes' stalls in a zone loss fell from 420-680 ms to 0-25.

## The problem

With a zone down, every commit needs both other voters, so nothing hides a stall of either. A 10 s window tolerates 100 ms of appends above the target. The [loop trace](loop-stalls.md) of a zone loss showed,
0.6 s after the fault:

| Loop | Work | CPU time, ms |
|---|---|---|
| The controller's node | A plan, the same plan again inside the compare-and-set, and four encodings of states | One of 40 to 65 |
| The same | A new plan at every tick of 100 ms while a barrier ran | 13 to 24 each |
| Every node | Decoding a delta or a peer's copy (that one twice), encoding it for the disk and again for clients, and listeners that visited all 1,024 partitions | Several of 5 to 16 per state |
| Every node, once a second, without any fault | Decoding the whole state to verify the metadata store | 2.5 |
| Every writer | Applying a delta, and its checksum | 5 to 16 per state |

## The design

`EventLoop.offloadControlTask` runs a pure function on one of two threads, and returns its result to the loop. With two, a plan never delays a decoding, for which commits may be waiting (R17).
The simulator runs such a task after a random delay: up to 0.1 ms in scripted tests, and up to 1, 10 or 200 ms in a seed. So tasks overtake each other and everything else.

- **A state arrives with its encoding** (`EncodedState`). One task applies the delta and encodes the copy for the disk. The periodic read compares bytes, and decodes nothing if they are equal.
- **Unchanged memberships keep their instances**, and so does the whole list if none changed. The loop finds the changes by comparing references, and a new tombstone generation visits no partition.
- **A write is one task**: the changes that visit many partitions (plans, joins and starts), the successor, and both encodings. Changes that need the loop's state still run on it, first.
- **The controller plans once.** `Observations` is an immutable snapshot of the failure detector. `StatePlanner` keeps its last plan, and returns it again for an equal state and equal assessments.
- **`PartitionScanner`** visits changed partitions in slices of 200 us, for joins, anti-entropy, the isolation monitor and the node's counts. Joins start in slices too.
- **Clients** apply a delta in a control task. They renew their leases from the next tick on, whose phase differs between clients, and in slices.

## Why R23 still holds

R23 lets a node accept only descendants of its latest state, and after a promise to a rebuild, only the result of a later read or a rebuild. Every check is still made on the loop, at the moment of acceptance.
A control task only delays a value, so the question for each is whether the network could have delayed it as much.

| Value | Argument |
|---|---|
| A read | The known state and the promise count are taken when the read starts, as before, and the next read starts only after this one is verified. The task is a slower response |
| A peer's copy | It could always arrive at any time |
| A delta from the watch | **Not the same.** ZooKeeper delivers a notification before a later read's response, but two tasks may finish in either order. A delta of a state that the store then loses could be accepted after a read has ended the promise, and the rebuild would omit a state that this node uses. So the result is dropped if a refusal or a promise came during the task, and a read follows. `dropsLostStateWhoseDecodingOutlastsPromise` fails without that. This argument missed a delta that *arrives* during a promise, which a [review](changed-tests-0.4.md#two-changes-read-for-wrong-answers) found. Such a delta now only causes a read |
| A write | It is sent only if the store is open and not refused, and the latest version is still its base. Otherwise all changes run again. The compare-and-set names the base's bytes, as before |
| "Nothing to do" | It still completes a change only if the base was read after the change's submission |
| A plan | It is computed inside the write, from the state that it replaces and the observations at that attempt. A reused plan had an equal state and equal assessments, apart from rates and sizes, which are at most 0.3 s old. A deposed controller still changes nothing. Safety never depended on a plan |
| A delta for clients | It is made from a confirmed state. If a later one is confirmed meanwhile, the response is merely late |

An earlier prototype wrote a plan that could be a second old, and dropped it after any other write. In a large cluster, joins are recorded continuously, so such a controller might never write.

**What must not be sliced.** Three things happen in the task that publishes a state, because a vote or a write may follow at once: each changed partition's membership and response generation, the write in which its
generation began, and the end of every join at an earlier generation. The rest may lag, with two guards. Anti-entropy asks the partition itself whether this node still votes (R20), instead of relying on its own lists.
And a node's report takes its generation sum from the scan that updates its counts, so a health check never pairs a new state with old counts.

## Measurements

`bench/run-scenario customer-zone-loss` with the trace, on an otherwise idle 32-core VM, in three alternating runs. Every run logged both nodes of the zone as down. Times are in ms.

| | Before | After |
|---|---|---|
| Worst 10 s p99 | 38.4, 25.2, 20.4 | 20.7, 16.2, 14.0 |
| p99 before the loss | 28.2, 7.7, 7.3 | 8.5, 8.3, 6.7 |
| p99 of the loss's first second | 78, 48, 53 | 58, 50, 31 |
| Of its second | 26, 31, 22 | 15, 13, 12 |
| Of the return's first second | 39, 27, 36 | 19, 13, 13 |
| Nodes' iterations above 5 ms of CPU time during the loss: sum | 503, 683, 418 | 25, 0, 12 |
| The longest | 65, 49, 52 | 7, -, 7 |
| Writers' sum | 514, 226, 206 | 77, 97, 60 |
| The VM's wait for its host, s | 63, 11, 1 | 19, 4, 1 |

The threads and the slices were measured together on that VM. On a busy machine, with the threads and only the joins and anti-entropy in slices, publishing a state that changes all 1,024 partitions still took 3 to 6 ms of CPU time,
against 6 to 12 before. Timing each listener showed no single cause: six passes over the partitions took 0.2 to 1.5 ms each, although each did almost nothing per partition. Four of them therefore moved into scans or control tasks.

## Not built: interning equal memberships

The first plan was to intern equal memberships, and to plan, encode and hash each once, because 64 partitions had cut the spike on six nodes. But six nodes have eight combinations of voters, whereas
the customer's 36 have 1,728, and 300 have a million. Most of 1,024 memberships are then distinct, so interning would speed up the benchmark and not the product. The checksum is also a chain over all fields, which
level 5 peers must reproduce. The loop's cost follows the *changed* partitions instead, and no encoding or hash has changed.

## What remains on the loops

- A whole state is encoded and decoded on the loops. That happens at a client's start, and after a change of the node list or the consumers, but not in a fault.
- The failure detector's tick visits every node.
- A write that exceeds ZooKeeper's size limit is examined on the loop.

## A test that was near its limit

`startsAndJoinsIfNoPeerWritesTransitions` drops every request to the controller, and allows 30 s for all joins. Each round of conflicting joins waited 4 s for the controller, and 12 seeds needed 13 to 23 s before this change.
Afterwards they needed 13 to 23 s too, except the test's own, with 33 s. A node now remembers that the controller's last request failed, and writes at once while it asks again. The same seeds need 9 to 25 s, with a median of 11.
