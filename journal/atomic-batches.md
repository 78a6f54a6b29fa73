# Atomic batches

Topic: protocol. Date: 2027-01-10. Result: A batch is one append for the writer and ordinary records for the node. No position ends inside one, so settling needs no new rule.

## Problem

A transfer is a debit and a credit. With bursts of 50 transfers and default settings, 6 of 10 `SIGKILL`s of a writer left a debit without its credit, because
a burst spans frames and a takeover settles any prefix. Without a crash, the limit of 4,096 pending appends refused a credit after its debit had been accepted. No guarantee was violated, but
the README's first example invited this. A test ledger needed 46 lines to frame its transfers, and every reader of its logs needed the same decoder.

## Design (R30)

**The writer.** The queue and the frames already moved *appends*, each with one sequence. An append now has a record count. A batch is encoded once on the caller's thread, and is then one
element of the backlog, one element of a frame, one slot of the window and one callback. Retries, rolls, the hold for the clock and the failure of pending appends needed no new case.

**The node** masks one bit of a timestamp, in two places. It does not know about batches otherwise.

**The reader** holds back the records after the last batch end, in one class that all streams, single reads and R29's comparison share.

### Safety argument

Call an index a *boundary* if it is not between two records of one batch. Every position's end and every commit end is a boundary, by induction over the ways in which one is set:

| Path | The new end is |
|---|---|
| A frame's entry (R4) | The end of an append, because a frame holds whole appends. A node accepts or refuses an entry as a whole |
| A restart | The end of an entry. A large entry has several chunks, but all are in one group commit, and a torn one is discarded |
| A commit or a skip (R5, R6) | The writer's committed end, which moves by whole appends, or the end of an entry |
| A marker, a relay, a join, R25's and R29's recovery | Another replica's position. The copy of a tail may take several reads, but the position moves only once it is complete |
| Repair (R19) | Another replica's commit position. Copying the missing records moves no position |
| A roll (R11) | The writer's committed end |
| A truncation (R14) | A point that the writer has checked |

The settled end, an epoch's range and a closed segment's end are such positions, so P3 and P4 apply to a batch as they do to a record. A batch with its headers is at most 2 MiB and 20,000 bytes,
so it fits in the 4 MiB of an uncommitted tail. Because a batch commits as a unit, a reader that has one of its records may read the others without another query.

Clones (R29) can write different batches at the same sequences. The comparison therefore covers a whole append: record count, length and checksum. A recovered end inside a pending batch proves a clone.

## Options

Only the chosen options were built. The others were rejected on paper, for the reasons given.

### Where a record states its batch

| Option | Result |
|---|---|
| One stored record that takes several sequences | Atomic by construction, but an index would no longer be a sequence minus the segment's start. Cursors, truncation, repair, archives and the export rely on that |
| Begin and commit markers, and readers that skip aborted batches, as in Kafka | Torn batches would stay in the log and use sequences. Every reader and the export would need the rule |
| A bit of the record's length | The storage engine, the frame decoder and the duplicate check read that length, and the checksum does not cover it |
| A new trailer for all records, in a new range of segment ordinals | Single records would grow, and a writer would have to roll after the raise of the feature level |
| Index and size in the upper bits of the timestamp | Release 0.3.1 accepted any imported time, so only the sign bit is certainly unused |
| **The sign bit of the timestamp announces four more bytes: index and size** | Chosen. A single record keeps its bytes, the checksum covers the fields, and an open segment can take batches |

One bit for "the batch continues" would have been enough for pages. The index also lets a truncation check the record that it *keeps*, so it never depends on a record that an operator
wants to discard because it is lost. The size lets a reader request exactly the rest.

### Where pages become whole

| Option | Result |
|---|---|
| The node ends each response at a boundary | It would have to parse and extend reads, and a replica may lack the middle of a batch. The prefetcher's guessed page starts would still be inside batches |
| Each page fetch completes its last batch | Memory stays within the permits, but parallel fetches read a large batch several times, and pushes need a second mechanism |
| **The stream holds back an incomplete batch** | Chosen. Its cost is up to one batch per stream outside the read-ahead budget. Charging it could deadlock: all streams would hold parts, and none could read its rest |

A range that ends inside a batch is extended, because cutting it back could return an empty page for a range that is not empty. A read that starts inside a batch returns the rest. Refusing it would break
`log read --from`, the search by time and every program that stores its position after each record. A consumer's commit of a shortened page is rounded down for the same reason, not refused.

### How a truncation finds a boundary

| Option | Result |
|---|---|
| Remember the boundaries in the writer | It needs memory per retained batch, and knows nothing of earlier epochs |
| Always read the record at the point | After every takeover, logs without batches would pay a query and a read per truncation, and could not be truncated while that segment is unavailable |
| Let the nodes refuse | The open segment's nodes do not store the earlier segments |
| **A flag in the metadata entry, committed before the log's first batch is sent; only such logs read** | Chosen. It costs one metadata write in a log's lifetime. A truncation at the committed end or the settled end needs no read |

## Cost

One client appended 100-byte records to 100 logs of a three-node cluster on the same machine, in rounds of 40 records per log. Each figure is the CPU time of all the client's Java threads per record:
the median of five phases of 200,000 records, after five phases of warm-up. The builds before and after the change ran alternately. Other work loaded the machine heavily, so latencies were not measured.

| Append | ns per record |
|---|---|
| Single records, before | 876, 828, 813, 892 |
| Single records, after | 858, 822, 842, 864 |
| Batches of 2 | 728 |
| Batches of 10 | 457 |
| Batches of 40 | 404 |

The difference for single records is below the spread between runs. Their bytes on the wire and on disk are unchanged, and the node's only new work is the mask, which was not measured.

A batch always passes through the backlog, allocates its encoded copy and is checksummed twice. I expected a batch of two to be slower than two single records for those reasons, and planned a direct path into the frame.
It was already cheaper, so that path was not built.

## Verification

Three fifths of the simulator's seeds append batches. Its oracle checks every durable position, commit position, trim index, truncation point and page end against the batches that the writers were given.
In 1,000 seeds, 438 committed a batch and 197 refused a truncation inside one, and none failed. `verify faults` passed two rounds of wiped and killed nodes, pauses and closed connections, with 4,092 accepted batches,
54 refused truncations and 6,762 takeovers.

Each mutation below changed one expression of the product, and ran against the test of its path.

| Path | Mutation | Caught by |
|---|---|---|
| Frame | The node indexes only the first chunk of an entry | REPLICA_STATE |
| Restart | The replay ignores the later chunks of an uncommitted entry | STORE_RECOVERY |
| Skip | An entry announces a commit end that is one too low | BATCH |
| Watermark | The node commits an entry without its last record | BATCH |
| Relay | The relayed position omits the last record | BATCH |
| Tail copy | The copy omits the last record | BATCH |
| Marker | The marker ends one record early | BATCH |
| Join | The merged position omits the last record | BATCH |
| Repair | The adopted commit position is one too low | BATCH |
| Roll | The old segment is closed one record early | QUORUM_COMMIT |
| R29, comparison | Batches of equal size count as equal | `RestoredWriterTest` |
| R29, end | An end inside a pending batch does not count as a clone | `RestoredWriterTest` |
| R29, pages | Each page is compared without the preceding one | The test did not finish, and was stopped after 150 s |
| Stream | Pages are delivered as they arrive | BATCH |
| Single read | The same | `BatchApiScenarioTest` |
| Truncation | No check; the flag is not inherited; the first batch does not wait for the flag | `BatchApiScenarioTest`, for each |
| Cursor | A commit is not rounded down | `BatchApiScenarioTest` |
| Export | A record is written before its batch is complete | `WholeBatchFilterTest` |
| Restore | Each record is imported alone | `RestorerTest` |

Six of them also ran against up to 30 ordinary seeds. BATCH failed in 10 seeds for the marker, 3 for the relay, 4 for the tail copy, 1 for the join, 13 for the stream and 7 for the truncation.
The history checker was tested with histories that split a batch in eight ways, but not against a mutated cluster.

Three mutations survived at first, and each showed a gap in the tests:

- **Watermark.** The oracle checked only durable states, and the next frame had corrected the commit position before a write included it. It now checks every commit position that a process uses.
- **Restart.** The join scenario restarted a node that lacked the batch. A new scenario restarts the holder.
- **R29, end.** The comparison of records or the clone's segment revealed every clone earlier. The check matters only once the clone's records are truncated and its segment is no longer listed.
  Without it, the writer acknowledged a batch that was not in the log.

## A trim inside a batch

Two of 16,000 fixed seeds on two commits failed with a trim index inside a batch. A former member that is short of space trimmed to the end of each stored range that a voter had trimmed, and stored ranges can end anywhere.
The voter now answers with its own trim index, which is a boundary. A voter of 0.3.1 answers as before, but batches need level 6.
