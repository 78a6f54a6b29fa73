# Large uncommitted tails ended joining nodes, or were never copied

**Found by** an independent tester (a model), replication part.

## How it showed

Only one zone stored the pending records of about 100 logs, 4 MB each. The other two zones then ran out of heap when they joined, at every start, or when a relay
made them copy the tails. Over a link of 25 MB/s the join never finished instead: the source sent 20 times the tails' size, and the partitions stayed without a quorum.

## Cause

Joins and relays each had their own copy of the logic, and both were bounded by a count: 64 tails per partition, or per holder. Each collected its tail on the heap, and all grew in turn.
Each read also had a fixed timeout of 3 s, which included its wait behind the other 63. One timeout discarded the whole merge, with every partial tail.

## Fix

`TailReader` now reads all tails of a node. A tail's size is unknown before its first response, so that response decides:

- If it completes the tail, the reader reserves its size. Otherwise it reserves the largest tail's.
- If the reservation is not available at once, the response is dropped, and read again when it is. Nothing waits while it holds unreserved bytes.
- The reservation ends when the records are durable, so it bounds the journal's backlog too.

A read times out only when its source has sent no tail records for 3 s. The limit of 64 tails per holder now covers all partitions.

No rule changed: the same records are stored by the same code, only later.

## Alternatives

- Reserving the largest tail before every read needs no second read, but a node of 512 MiB would copy two tails at a time, however small they are.
- `NodeChannel.requestInOrder` stops extending a timeout once a later request is answered, and probes on the same connection overtake reads.
- The semaphore of the reads that the node serves cannot be shared. Two nodes that copy from each other would each hold what the other's read needs.

## Cost

A tail's first response, at most 2 MiB, can cross the network twice. In the tester's case the source sent 462 MB for 320 MB of tails.

## Tests

`LargeRecordCopyScenarioTest`: `joinCollectsOnlyTheTailsThatFitItsMemory`, `relaysCollectOnlyTheTailsThatFitTheMemory` and `joinCopiesTailsWhoseReadsQueueForLongerThanTheirTimeout`. Each fails without the fix.
