Superseded in part by [event-driven-calls](event-driven-calls.md), [truncation-in-segment](truncation-in-segment.md) and [lease-renewal](lease-renewal.md): the client's calls, truncations and leases have changed. See also [many-logs-profile](many-logs-profile.md).

# Pauses and feedback with 400,000 logs

## Problem

`bench/run-scenario many-logs` offers 400,000 records/s and 40,000 truncations/s. The cluster acknowledged 247,000 records/s at a median of 1.2 s, and never recovered.
The target is the full rate at a p99 of 7.5 ms. All runs are single ones on 20 vCPUs of a shared machine, with the data on tmpfs.

## Causes and changes

| Evidence | Cause | Change |
|---|---|---|
| 42% of the client's loops were ticks of quorum calls and expiring requests | Any number of truncations could be in flight. Each timed out and was sent again | They share the opens' semaphore, 1,024 per I/O thread. A roll or a deletion does not wait, and carries a waiting truncation |
| Repair, relays and checkpoints had 40% of a saturated node loop | One slice ran per iteration, whatever was waiting. Appends are not in any group, so the weights did not apply to them | An iteration that leaves tasks or unread bytes is charged to the append group. Maintenance then gets 1/17 |
| Found by reading the code that registers a replica | Doubling a partition's digest buckets rehashed all its replicas in one task, on all voters at once. A writer keeps its segments in few partitions | The last additions before a doubling split one bucket each |
| One second with a p99 of 79 ms, mostly in the client's queue | Probably the scan of all leases at each tombstone generation | Writers are counted by generation, and scanned only if a lease has expired |
| Inserting new segments into the partition's tree took 4% of a loop during a mass takeover | Cache misses at each level | The tree compares the replicas' inline names |

None of these changes a rule. The first two only delay work, and the others compute the same results as before.

## Gains

| Change | By itself |
|---|---|
| Incremental doubling | Longest of 400,000 additions to one partition, outside a node: 51-54 ms before; 3.0, 0.15 and 0.10 ms after. The mean stays at 0.5 us |
| Inline names | The same loop: 2.3 us per insertion before and 2.1 after. *I expected half.* An id and its name lie next to the replica, so the misses are probably the tree's own |
| Semaphore, weights, lease counts | Not measured singly. In a later overload, the client's ticks took 5% of its loops |

Together, and with cheaper checkpoints and scans in the store:

| Run | Result |
|---|---|
| Defaults | The full rate for 12 s, at a median of about 3 ms. Nine of those seconds had a p99 of 4 to 32 ms, and three 260 to 1,114 ms. Then a compaction pass and the profiler started, and appends were refused |

**The target is missed.** The loops are 90% busy, a third of that with [truncations](control-batching.md#what-a-truncation-costs-a-node).
The nodes' collector threads were five times as busy around the two seconds of 1,114 and 696 ms. G1 may have been growing the heap, which starts at 768 MiB; a larger initial heap was not measured.
