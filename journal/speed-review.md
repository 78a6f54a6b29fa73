Superseded in part by [node-deletions](node-deletions.md) and [client-thread-count](client-thread-count.md): several of the reviewed mechanisms are deleted.

# Review of the speed changes

The changes from fd204838 to 13748546 were read for a lost record or a wrong answer. The assessments are model-labelled.

| Change | Suspicion | Why it is safe |
|---|---|---|
| Frames stay in flight while one log is detached | A refusing zone counts as a vote for the refused log | Its records are detached from every frame before the zone is marked, and such a frame sends single commit positions instead of a watermark |
| Records commit by runs | An error between two callbacks of a run reports the rest as unknown | The committed end has already advanced, and the abort reports everything below it as committed |
| Voters fetch tails from peers | The voter is removed or sealed during the fetch | Admission and R4 are evaluated again afterwards, as for a delayed message |
| Trims without a quorum round | A trim precedes its entry's commit | Only a committed entry produces one, so a loss costs only space |
| Dense end indexes for watermarks | A seal closes the live row, the bound falls, and a file with live records is released | Every change that closes a row also stores the end index; a commit position alone closes none |
| Forwarding of old records | The source file is released before the copy is durable, or a concurrent relocation hides the copy | The forwarder and the sweep both wait for the journal. A relocation pins the source that it replaces until a checkpoint. `RecordForwarderTest` now loses power there |
| Receive threads, and pages sent without a copy | A buffer is reused while another thread or a send queue holds it | Each read and each page has its own reference-counted buffer |
| Checkpoint snapshots are encoded by tasks | A task reads a log while it changes, or moves its pending chunks | The task writes to no log. The loop compares a version from before the task, which every write changes |
| Read-ahead during the journal's replay | A reused window holds earlier bytes, or a read error looks like zeros | Missing bytes are zeroed, and a window's failed reads are repeated or thrown before its use |
| Replicas are ordered by inline keys | The order differs from that of their ids, so a join's listing skips one | Names have no zero byte, so zero-padded words order them identically |

## On real processes

Neither the simulator nor `verify faults` reaches the rate at which receive threads start. An instrumented build of 0dd68d81 therefore started them at
0.4 MB/s, forwarded records at a lag of two files, and ran with Netty's access checks and its `advanced` leak detection. With seed 86001 it had 28 faults and
3.0 million commits, no buffer error, no leak report and no safety violation. It failed the progress check, which exposed [a starvation of opens](racing-opens.md).

After that fix, the normal build of edbd903f passed this seed. A run with early receive threads and leak detection did not finish: at a load average of up to 89, the
client of `STALL_READS` exceeded its 3 minutes. The probable cause is CPU time, since that step took 66 to 140 s in the other runs. Its partial history lacks only the final read.

## Socket threads under faults

A second reading, by a model that wrote none of the code, covered the production-only changes from cec9f986 to f41efdd9. It found no wrong answer.

| Change | Suspicion | Why it is safe |
|---|---|---|
| A client's socket moves to another thread | Frames are reordered, or their buffer is reused before the write | Only an empty send queue moves, and later sends share one task queue. Each frame gets a new pooled buffer, which that thread retains |
| Receive threads copy frames into the journal's pages | A write or a read sees a page before its copy | Both first finish the copies below their end. The batch's checksum comes from the source, so a missed copy would be damage, not a record |
| Optimistic checkpoint snapshots | A write leaves the version unchanged | Every other write counts a modification, and the live path only raises the two ends whose sum is in the version |
| Replayed journal files are not verified again | A snapshot refers to records in a damaged batch | The scan reports such files, and the start verifies them before it serves. A partly replayed file is still verified |
| The servers' class archive | The training run uses its configured addresses or directory | It only parses that configuration |
| The callback executor | An outcome is lost, repeated or reordered; a cancelled poll drops pages that a later commit skips | Each writer has one queue, and each task is claimed once. Undelivered pages go to the next poll |
| `verifyOwnership` | A call shares a query that preceded a successor's seal | Only a query that starts after the call answers it |

A probe, which is not in the repository, then loaded three nodes on tmpfs for 85 s, with TLS and the normal thresholds. It read every record back and
compared every byte before truncating it. Every 22 s it closed its client with appends in flight and took the logs over with a new one, alternately with a
callback executor. Each run had three pauses of one or two nodes, SIGKILL of one node and of all, and SIGTERM of one. Every node had two receive threads at each fault.

| Logs; record sizes | Client's socket threads | Verified records | Violations |
|---|---|---|---|
| 24; 1 to 41 KB | None: these were bulk logs, whose sockets never move | 2,026,972, or 43 GB | 0 |
| 192; 1 to 15 KB | Two at each fault | 5,802,276, or 46 GB | 0 |

Every accepted append had one outcome, in order, and `node inspect` passed afterwards.

An instrumented build moved sockets at 100 KiB/s in clients and 0.4 MB/s in nodes, deferred copies from 512 bytes, and ran with Netty's access checks and leak detection.
`verify faults --seed 91001` had 9 faults and 1.2 million commits, no buffer error, no leak report and no safety violation. It failed the progress check, which exposed
[a livelock of opens](racing-opens.md#a-livelock-at-recovery-epochs). At its load average of up to 83, one wait for health took 101 s: some node nearly always had about 64 records to copy.
