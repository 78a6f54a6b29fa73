# Can the simulator fail?

Each mistake below was applied by itself to a scratch copy of the production code, and `bin/simulate --max-failures 1` ran from
seed 0. No mutation or switch is in the repository. The list has the 11 mutations of the quorum log model (the donor rule in
its three locations), the 16 of the log model and 10 more. **All 39 are caught within the first 800 seeds** (commit cd52eb2).

"First version" is the first failing seed before the changes described below, with a limit of 2,000 seeds.

| Mutation | Change | First version | First failing seed | Invariant |
|---|---|---|---|---|
| `DONOR_BY_LENGTH` (segment) | Recovery orders positions by end only | 27 | 349 | `QUORUM_COMMIT` |
| `DONOR_BY_LENGTH` (directory) | The opener takes the longest directory | 53 | 53 | `LINEARIZABLE_TAIL` |
| `DONOR_BY_LENGTH` (join) | A join takes the longest source | 0 | 1 | `REPLICA_STATE` |
| `COMMIT_WITHOUT_EPOCH_MARKER` | Acknowledgements count whatever their epoch | 3 | 0 | `QUORUM_COMMIT` |
| `COUNT_ACK_AFTER_HIGHER_PROMISE` | A replica acknowledges its position under any promise | 25 | 43 | `QUORUM_COMMIT` |
| `DUPLICATE_APPEND_SHORTENS_LOG` | An older append sets the position | 9 | 0 | `REPLICA_STATE` |
| `SKIP_DISCARDS_MATCHING_RECORDS` | A skip first drops the uncommitted records | 0 | 0 | `REPLICA_STATE` |
| `SKIP_PAST_COMMIT` | A replica never answers `GAP` | 12 | 9 | `MAJORITY_DURABILITY` |
| `IGNORE_GENERATION` | `isVote` ignores the generation | none | 55 | `QUORUM_COMMIT` |
| `JOIN_FROM_MINORITY` | One source fewer suffices | 11 | 3 | `MEMBERSHIP` |
| `JOIN_WITHOUT_FENCE` | A join's read does not raise the generation | none | 318 | `LINEARIZABLE_TAIL` |
| `JOIN_KEEPS_CONTESTED_OWNER` | The merge keeps the first source's owner | none | 13 | `SINGLE_OWNER` |
| `READ_TAIL_FROM_COMMIT_POSITION` | A tail query returns the known commit position | 21 | 1 | `LINEARIZABLE_TAIL` |
| `NO_TOMBSTONES` | A deletion forgets the segment | 3 | 0 | `TOMBSTONE` |
| `RELAY_RECREATES_DELETED_SEGMENT` | A relay replaces a tombstone | none | 1 | `TOMBSTONE` |
| `READ_TOMBSTONE_AS_EMPTY` | A tail query ignores `DELETED` | 277 | 74 | `LINEARIZABLE_TAIL` |
| `DELETE_EMPTY_SEGMENT` | Deleting empty segments is safe with exact tombstones, so a tombstone instead covers earlier segments, as in the model | 1 | 1 | `MAJORITY_DURABILITY` |
| `DELETE_LAST_SEGMENT` | A full truncation deletes the open segment | 0 | 0 | `NO_UNEXPECTED_ERROR` |
| `TRIM_BEFORE_ENTRY_COMMITS` | The trim is sent with the entry | 16 | 2 | `PROGRESS` |
| `OPEN_RETURNS_BEFORE_STEP_4` | The open returns when its entry is sent | 1 | 0 | `FENCING` |
| `OPEN_IGNORES_SKIPPED_ENTRY` | A directory replica skips and keeps its old entry | 3 | 0 | `RECORD_IDENTITY` |
| `OPEN_WITHOUT_SEGMENT_MARKER` | Recovery ends after the seal | 1 | 2 | `QUORUM_COMMIT` |
| `EMPTY_SEGMENT_NOT_SEALED` | No promise or marker for a missing segment | 1 | 0 | `FENCING` |
| `EMPTY_SEGMENT_ENDS_AT_ZERO` | An empty segment settles at sequence 0 | 1 | 0 | `NO_UNEXPECTED_ERROR` |
| `WRITE_BEFORE_ENTRY_COMMITS` | A roll appends to the new segment at once | 110 | 10 | `FENCING` |
| `ROLL_WITHOUT_DRAIN` | A roll does not wait for records in flight | 3 | 2 | `RECORD_IDENTITY` |
| `ROLL_RESUMES_OLD_SEGMENT` | A roll that takes 20 ms resumes the old segment | 6 | 5 | `LINEARIZABLE_TAIL` |
| `REJECTION_MEANS_ABSENT` | A fenced writer rejects its sent appends | 3 | 1 | `STABLE_OUTCOME` |
| `RESOLVE_FROM_RETAINED_SEGMENTS` | A record outside the listed segments is absent | 0 | 0 | `STABLE_OUTCOME` |
| `ACK_BEFORE_FSYNC` | Responses do not wait for durability | 0 | 0 | `DURABLE_RESPONSE` |
| `STORE_DURABLE_BEFORE_FSYNC` | The journal reports a write as durable while it is in progress | 3 | 23 | `STORE_RECOVERY` |
| `SKIP_ERA_CHECK` | Nodes accept any confirmed era | 954 | 39 | `TOMBSTONE` |
| `SKIP_DISK_MARK_CHECK` | A start ignores the recorded mark | 173 | 0 | `MEMBERSHIP` |
| `IGNORE_LOST_STATE` | A start ignores damaged state | none | 58 | `MEMBERSHIP` |
| `COMMIT_DOES_NOT_RAISE_PROMISE` | A learned commit leaves the promise (R4's second condition) | 0 | 1 | `REPLICA_STATE` |
| `JOIN_IGNORES_REACHABLE_SOURCES` | A join after a restart reads a bare majority (R21) | 28 | 50 | `MEMBERSHIP` |
| `RESTART_KEEPS_MEMBER_ID` | A restart keeps its voters (R21) | 1095 | 0 | `MEMBERSHIP` |
| `RELEASE_HISTORY_BEFORE_REPAIR` | A former member ignores missing records (R19) | 425 | 759 | `MAJORITY_DURABILITY` |
| `JOIN_SKIPS_TAIL` | A join copies no uncommitted records | 4 | 14 | `MAJORITY_DURABILITY` |

## What the first version missed

Five mutations survived 2,000 seeds, and skipping the era check needed 954. Each of them is visible to a client only after a
second rare event. The answer was to check the state that makes the loss possible, without waiting for the loss:

| Mutations | Added |
|---|---|
| `IGNORE_GENERATION`, `JOIN_WITHOUT_FENCE` | A committed position must be on a majority of the latest members. A new fault moves voters while old members and clients cannot learn of it |
| `JOIN_KEEPS_CONTESTED_OWNER` | After a join, no majority may grant an epoch to an opener that lost it |
| `RELAY_RECREATES_DELETED_SEGMENT`, `SKIP_ERA_CHECK` | A member keeps a tombstone for two eras, and afterwards executes no client's seal or append for the segment |
| `IGNORE_LOST_STATE` | A node begins its incarnation with no voter, and with only lost members if its disk is damaged or behind its mark |

Two mutations fail on a side effect before they lose data: `DELETE_LAST_SEGMENT` fences a writer that has no successor, and
`EMPTY_SEGMENT_ENDS_AT_ZERO` produces an entry that cannot be encoded. `TRIM_BEFORE_ENTRY_COMMITS` shows as a retained record
that no reader can fetch.

## An append that ignores the promise

Removing R4's promise check from `ReplicaRules.applyAppend` passed 200 seeds, and the history checker missed it too. The
probable reason is that R5 masks it: a replica does not acknowledge a position below its promise, so the fenced writer still
commits nothing. No invariant stated R4 itself. `PROMISE` now does, twice, so that a wrong answer and a wrong write are each
enough:

| Check | First failing seed with the mutation (2062163) |
|---|---|
| No `OK` answers an append or relay below the promise | 0 |
| Such a request stores no record, and moves the position only to its commit position (the first check disabled) | 1 |

The unchanged code passes seeds 0-7,999 with both.

## Batched appends, state deltas and early file release

The same method at 753e03b, with 400 seeds. Six of the twelve mutations that were simulated passed all seeds.

| Mutation | First version | Caught now by |
|---|---|---|
| A batch's acknowledgement is sent before the fsync | Caught | `DURABLE_RESPONSE` |
| A batch entry's refusal is sent before the fsync | Caught | `DURABLE_RESPONSE` |
| The acknowledged end is one too high | Caught | `DURABLE_RESPONSE` |
| An entry is stored below the promise | Caught | `PROMISE` |
| An entry announces all earlier records as committed | Caught | `QUORUM_COMMIT` |
| A delta omits the oldest change of a partition | Caught | `MEMBERSHIP` |
| A refused entry is reported as accepted | **Missed** | `PROMISE`, with a new check |
| An entry's confirmed era is ignored | **Missed** | `AppendBatchTest`, new case |
| A node that is no voter accepts an entry | **Missed** | `AppendBatchTest`, new case |
| The send task does not flush its batch | **Missed** | `LoadScenarioTest`, new case |
| A full message discards the batch before it | **Missed** | The same |
| A former member ignores the result of its range check | **Missed** | `UnsentRecordsTest`, unchanged |
| A log's removal does not update the watermarks | Not simulated | `CrashModelTest`, unchanged |
| A watermark rounds an index down | Not simulated | `JournalReclaimerTest`, unchanged |

- A batched acknowledgement carries no promise. The checker expanded it with the append's own epoch and then compared the two, so
  the first check of R4 could not fail. It now counts, per stream, the entries that arrived at or above the node's promise, and
  allows at most that many acknowledgements.
- An unsent batch looks like a lost message, which a probe repairs. Only a bound on the latency of a run without faults shows it.
- The era and voter checks are probably masked: an expired tombstone takes its stream's binding with it, and R17 counts no response
  of a removed member.

## Truncation in the segment, and lease renewal

2027-01-08, the same method with 1,500 seeds. The random seeds catch 17 of 23 mutations. The other six need two coincidences or only delay a query, and a scripted test catches each.

| Mutation | First failing seed, or test | Invariant |
|---|---|---|
| A marker carries only the committed truncation index | 6 | `TRUNCATION` |
| An open without a marker ignores an uncommitted index | 2 | `TRUNCATION` |
| A replica keeps its own index when it accepts a marker | 201 | `TRUNCATION` |
| The opener's entry omits the settled index | 7 | `LINEARIZABLE_TAIL` |
| A roll's entry omits an index that is in flight | 278 | `TRUNCATION` |
| A reader reports an uncommitted index | 61 | `TRUNCATION` |
| A read does not wait for an index that may be acknowledged | 1,332 | `TRUNCATION` |
| A tail counts as exact whatever its index | 82 | `LINEARIZABLE_TAIL` |
| One acknowledgement commits an index | 15 | `QUORUM_COMMIT` |
| A frame's truncation commits on arrival | 7 | `QUORUM_COMMIT` |
| The journal's replay of an append drops the index | 7 | `STORE_RECOVERY` |
| A join takes the index of the source with most records | `InterruptedTruncationScenarioTest` | |
| A node's recovery ignores the indexes of its grants | The same | |
| A relay omits the index | The same | |
| A refusal's earlier acknowledgement proves ownership | `OwnershipScenarioTest` | |
| A replica never clears its lease bit | 16 | `TOMBSTONE` |
| Only a deletion clears it, not a seal | 37 | `TOMBSTONE` |
| One voter's bit renews a lease | 20 | `TOMBSTONE` |
| A bit renews a lease that has expired | 27 | `TOMBSTONE` |
| The segment before a roll keeps renewing | 8 | `TOMBSTONE` |
| Nodes accept any generation | 10 | `TOMBSTONE` |
| A bitmap outlives its member | `LeaseServiceTest` | |
| A push ignores the subscription's generation | The same | |

The lease mutations fail so early because the oracle checks the token itself: no writer may send a generation above that of its segment's deletion. Two of the scripted
tests passed under their mutations at first, because a retransmission or a barrier had removed the case that they were written for.
