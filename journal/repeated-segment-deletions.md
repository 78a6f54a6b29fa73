# Each takeover recreated the tombstones of earlier ones

2027-01-09

**Found by** an independent tester (a model), core part. 1,000 logs were opened, appended to, truncated and closed every 4 s, without any fault. The replicas grew to 48,000 in 205 s,
against a limit of 52,428, instead of levelling off after 90 s. No record was lost. Release 0.3.0 grew alike.

**Cause.** A deleted segment stays listed until an entry drops it, and only a process that has seen a quorum acknowledge its own `Delete` drops it. An opener sent those requests, but did not wait for them.
A segment that is already settled needs no marker, and in a mass takeover the opens precede the deletions, so the entry was sent first. The writer then closed without another entry.
The entries grew by one segment per takeover, to 37 each after 38 rounds. Every open deleted all of them again, and a `Delete` recreates an expired tombstone. Only an archive, at 512 items, would have ended that.

**Fix.** An opener with four or more running deletions waits for them before it sends its entry. `EntryCompactor` does that within its existing timeout of 1 s, and concurrently with its release checks.
It does not wait for a partition without a responsive quorum, or when it has to write an archive.

**Safety.** No node changes, nor any rule for stamps or expiry. A segment leaves the entry on the same condition as before: a quorum has acknowledged its tombstone. To the nodes the wait is a delayed entry.
The repeated deletions protected nothing: a tombstone expires only once its node refuses every lease on the segment, and owners that live longer always dropped segments after one deletion.

**Tests:** `ShortLivedWriterScenarioTest`. Without the fix, its entry lists all 40 segments, and the first tombstone still exists after six generations.
With real processes, the tester's load peaked at 46,743 replicas and still grew. With the fix the samples stay between 21,000 and 27,500, and an entry lists about five segments. The manual's 90 s hold.

**Cost.** Such an open takes up to one more round trip with a disk flush, or 1 s if the deletions are unanswered. That is about every fourth open of a log whose owners drop nothing themselves. Appends are unchanged.
The fix is in the client, so writers of 0.3.0 still accumulate segments, until an opener of 0.3.1 drops them.

**Wrong guesses.** Anti-entropy does not resend expired tombstones, and no expired one waited for the voters: each generation's tombstones were removed on time.
Short-lived writers do not prevent the release of segments either, because openers check it. A single simulated log did not show the growth until its deletions were delayed.

**A lead that did not repeat.** Health was reported to fail with `NOT_SYNCHRONIZED` for about 160 s after a short zone outage under takeovers. Under the load above, one zone of one node was paused, killed or cut off for 8 s.
Health passed after 3 to 6 s without the fix, and after 4 to 19 s with it, in one run each on a busy machine. Nothing connects it to this bug.
