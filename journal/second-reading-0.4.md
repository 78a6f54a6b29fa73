# A second reading of five late changes

Topic: verification. Date: 2027-01-10. Result: The loss flag of R21 could lose acknowledged records and now ends with the last vacancy; three known issues return in a smaller form.

The reviewer (a model) had written none of these changes. Each suspicion became a scripted scenario, unless the text says that it was only read.

## The loss flag lost records

[Its argument](restart-after-trust-disks.md#the-loss-flag) says that the answer of a replaced lost member is worthless, because its zone is the faulty one. The fault model limits that: a zone counts as faulty only until health succeeds again.
The flag lasted until a barrier, and health does not wait for one. A node's answer is also more than its replicas, because it is a witness of lost metadata writes.

1. The substitute a2 replaces the lost a1, whose entry is flagged. Zone C joins, a1 starts with an empty disk, and health succeeds. The barrier is delayed.
2. The partition moves back to a1. It joins, and commits three records with b1. The other nodes lose power before they learn of that join.
3. ZooKeeper and b1's disk return to the state before the join, and a1 is down. Only zone B has been faulty since health succeeded.
4. The joins count a1 as having answered, and complete without the records. The oracle reported `MEMBERSHIP: joined without the committed position`.

The membership model could not find this, because its faulty zones are fixed.

| Option | Assessment |
|---|---|
| Clear the flag when its node becomes the zone's target | It closes the sequence above. By reading, a lost barrier can still install that node as a standby, which then joins with witnesses of one other zone |
| Clear it whenever a join or barrier could make the node continuous | It might keep all of the flag's benefit, but I have no proof for it |
| Let health fail while a flag exists | It keeps the promise to the letter, and the same faults still lose the records |
| **The join that fills the last vacancy clears all flags** | Chosen |

**Safety.** Health fails while a zone is vacant, and only a join fills a vacancy. So a flag exists only in states in which health has not succeeded since the loss, and its zone still counts as faulty.
Without flags, R21 is the rule of feature level 5, which waits for more nodes and never for fewer.

**Cost.** A restart between the last join and its barrier waits for the given-up node again. That is KI-16, with a new expected failure. The model's test of flags now vacates a second zone, because it would otherwise set none.

**Feature level 5,** by reading: `NodeTransitions` is the only caller of `completeJoin`, and clears the flags below level 6. States without a flag keep their bytes and checksums. `SourceRule` reads the flag from the state, so it needs no change.

## A deletion that rejects refused appends

I found no rejected append that became readable. The recovery seals the old segment on a quorum before any rejection, and the next segment never receives a record.

| Scenario in `FullMajorityScenarioTest` | Result |
|---|---|
| Only zone A stores the record, and is unreachable during the deletion. It then serves a tail that cannot reach zone C | The tail receives nothing, and `resolveAppend` answers `ABSENT` |
| A consumer delays the deletion beyond its recovery, the nodes get space, and the deletion fails | No refused record is sent again |
| A successor opens the log at 20 times around the recovery | The deletion wins in 10 runs and is fenced in 10. Every outcome matches the settled end |

*Wrong guess:* the check after half of the timeout could start a recovery although all appends have committed, and report the end twice. `isStorageFull` is true only while an append is pending.

`LogHistory.proveDeletion` takes the writer's committed end after a refusal. That is sound, because the next open must confirm it. It cannot tell a needless rejection from a necessary one, which [two scenarios](changed-tests-0.4.md) cover.

## A stalled stream

It holds records only while its oldest frame lacks a quorum of answers, and probes resend that frame without a later one. An idle writer has always depended on that. A roll is deferred only where its drain needs the same quorum, or for 2 s after a join.
In `SendPolicyScenarioTest`, the held records commit within 3 s after a majority has lost the frame for 20 s, after its acknowledgements were lost, and after the only acknowledging voter has failed during a roll.

## The replica limit

Both [fixes](quorum-heap.md) work, and both left a bug without a known issue.

- **KI-27.** The remainder that the entry names is reproducible. With a usage of 1.08 in zones B and C, zone A accepts a record of a log whose earlier segment it lacks, and the query of a reader without zone C times out.
- **KI-40.** The cause and the symptom are the same, and the wait of 20 to 35 s still exceeds the operation timeout. Its expected failure now uses that timeout of 10 s, and the test of 40 s stays.

## The ZooKeeper session

I found no defect. A new test expires a session that has a chroot path and a secret, and its watch and its writes continue. The rest was only read.
No write is retried, and `UNKNOWN` already permits a late one from a closing handle. Each handle gets its own credentials, TLS configuration and host provider, which is ZooKeeper's own with a shorter delay. An expiry with TLS and a changed address were not run.

## Changed tests

| Test | Verdict, by reading |
|---|---|
| `joinReadsAnUnreadableTailRecordFromASourceWithAShorterTail` | Stricter. Dropped acknowledgements let the writer build the same unequal tails, and two new assertions now prove them |
| `flushesOncePerTickWhileNoVoterAnswers` | The same bounds. The old case changed by design, and has tests of its own |
| `WriterRecoveryScenarioTest` | The bound of 40 s is stricter, but the expected failure was gone although a bug remained. It is restored |
| `LedgerProcess` | Only a new method |

`GroupScaleTest` has not changed since [the last review](changed-tests-0.4.md), which ran both of its forms.
