# Consumers

| Entry | Date | Result | Status |
|---|---|---|---|
| [consumers](../consumers.md) | 2027-01-08 | Owners held records for consumers, whose registrations and cursors were registers in quorum logs | Superseded by [consumer-holds](../consumer-holds.md) |
| [consumer-holds](../consumer-holds.md) | 2027-01-08 | Nodes decide what to release. Beside 50 stopped consumers, append p99 fell from over 100 ms to 5 ms; commits became slower | Partly superseded by [format-2-cursor-migration](../format-2-cursor-migration.md) |
| [consumer-delivery](../consumer-delivery.md) | 2027-01-08 | Delivery of 300,000 records/s to one consumer saturates a node's loop, and misses its 10 ms target | Superseded by [frame-pushes](../frame-pushes.md) |
| [frame-pushes](../frame-pushes.md) | 2027-01-08 | Nodes push records from the frame that commits. The median delivery to a consumer of 10,000 logs fell from 600 ms to 4 ms; catching up is still slow | Holds |
| [consumer-cap](../consumer-cap.md) | 2027-01-08 | An optional cap expires a consumer that holds too much of a node, and its opens fail until it is dropped | Partly superseded by [cap-mean-record-size](../cap-mean-record-size.md) |
| [oversized-consumer-migration](../oversized-consumer-migration.md) | 2027-01-09 | An oversized change fails alone, and an upgrade that cannot fit is refused | Holds |
| [cursors-after-a-fork](../cursors-after-a-fork.md) | 2027-01-09 | Giving up a history gives every consumer a new id | Holds |
| [cursors-beyond-the-end](../cursors-beyond-the-end.md) | 2027-01-09 | An open resets a consumer whose cursor exceeds the settled end | Holds; three cases are open without tags |
| [cursor-epoch-tags](../cursor-epoch-tags.md) | 2027-01-10 | From level 5 on, a cursor has a tag of its last record's epoch | Holds; a repeated epoch is open |
| [consumer-in-repeated-epoch](../consumer-in-repeated-epoch.md) | 2027-01-09 | A running consumer detects an epoch with two openers. Consumers, tails and standbys query their logs after `trust-disks` | Holds; open if a takeover precedes that query |
| [cursors-after-a-lossless-fork](../cursors-after-a-lossless-fork.md) | 2027-01-10 | The state records the write behind each partition's last join, so a lossless fork keeps its cursors | Holds |
| [unverified-consumer-reset](../unverified-consumer-reset.md) | 2027-01-09 | A node resets a consumer only after quorum reads show its cursor beyond the end | Holds |
| [cap-mean-record-size](../cap-mean-record-size.md) | 2027-01-09 | The cap and the limits measure held records instead of estimating them from a mean | Holds |
| [cap-stale-cursors](../cap-stale-cursors.md) | 2027-01-09 | An expiry rests on cursors and trim indexes that a quorum confirms | Holds |
| [cap-open-segments](../cap-open-segments.md) | 2027-01-09 | Only segments that would otherwise be deleted count against a consumer | Holds |
| [cap-overlapping-consumers](../cap-overlapping-consumers.md) | 2027-01-09 | Each consumer is charged for what it alone would hold | Holds |
| [format-2-cursor-migration](../format-2-cursor-migration.md) | 2027-01-09 | Nodes copy the cursors of 0.2.0 before the cap applies | Holds |
| [consumer-without-owner](../consumer-without-owner.md) | 2027-01-09 | An admin assigns a consumer that several principals may have registered | Holds |
| [cursor-heap-limit](../cursor-heap-limit.md) | 2027-01-09 | Cursors count toward the replica limit, and a drop frees them | Holds |
| [cursor-page-size](../cursor-page-size.md) | 2027-01-09 | A page of replica states counts its cursors | Holds |
| [cursor-limit-deadlock](../cursor-limit-deadlock.md) | 2027-01-09 | Held segments do not count against the cursors that release them | Holds |
| [cursors-after-upgrade](../cursors-after-upgrade.md) | 2027-01-09 | Cursors have their own budget beside the replica limit | Holds |
| [refused-first-cursor](../refused-first-cursor.md) | 2027-01-09 | Stored cursors do not wait for a refused first cursor | Holds |
| [join-copies-cursors](../join-copies-cursors.md) | 2027-01-09 | A join copies one range at a time, and waits where the heap is full | Holds |
| [feed-partial-character](../feed-partial-character.md) | 2027-01-09 | The feed decodes only complete rows | Holds |
| [feed-after-a-fork](../feed-after-a-fork.md) | 2027-01-09 | The feed skips a repeated payment only if its file has the same row | Holds |
| [watch-lost-on-disconnect](../watch-lost-on-disconnect.md) | 2027-01-09 | A channel with only watches reconnects | Holds |
| [watch-without-right](../watch-without-right.md) | 2027-01-09 | Nodes refuse a consumer's watch or listing instead of filtering it | Holds |
| [watch-limit](../watch-limit.md) | 2027-01-09 | A consumer whose watches are refused fails and names the limit | Holds |
| [subscription-limit-blocks-commits](../subscription-limit-blocks-commits.md) | 2027-01-09 | Calls, subscriptions and watches have separate shares of a node's limit | Holds |
| [commit-beyond-end](../commit-beyond-end.md) | 2027-01-09 | A commit is accepted only up to a proven end | Holds |
| [unknown-lag-shown-as-zero](../unknown-lag-shown-as-zero.md) | 2027-01-09 | A lag query fails for an expired consumer or an unreadable prefix | Holds |
| [history-numbers](../history-numbers.md) | 2027-01-10 | After a false statement to `trust-disks`, readers fail or repeat records and skip none; one comparison replaces four mechanisms | Holds |
| [consumer-at-lost-records](../consumer-at-lost-records.md) | 2027-01-10 | No safe proof of the loss was found, so the consumer still waits (KI-206) | Holds |
| [consumer-catch-up](../consumer-catch-up.md) | 2027-01-10 | The read path already exceeded 300 MB/s, but a group's heartbeats could throttle it to 10 MB/s | Holds |
| [consumer-changes](../consumer-changes.md) | 2027-01-10 | Changes are derived from committed state, and two batched quorum reads per round prove that a slot is complete | Holds |
| [consumer-groups](../consumer-groups.md) | 2027-01-10 | An owner group assigns 64 hash slots to one consumer per process, and no cursor needs fencing | Holds |
| [late-pings-and-subscriptions](../late-pings-and-subscriptions.md) | 2027-01-10 | A connection tolerates a longer silence after each loss of its subscriptions, which ends a feedback loop | Holds |
| [periodic-delivery](../periodic-delivery.md) | 2027-01-10 | On a quiet host, a backup now adds 2% to the appends' p99. A catch-up still adds 47% to 89%, and a first copy doubles it | Holds |
| [reader-bursts](../reader-bursts.md) | 2027-01-10 | The target of 10% is still missed. Spreading the slots over the interval removed the burst of each second, and the p99 is now about 9 ms against 5. Pushes on the append loop are the likely rest | Holds |
| [cancelled-pushes-block-rounds](../cancelled-pushes-block-rounds.md) | 2027-01-10 | A stream stops counting as assembling when its pushes end | Holds |
| [consumer-event-queue](../consumer-event-queue.md) | 2027-01-10 | An event stays in `EventBuffer` until a poll has completed with it, and a restart also fences commits | Holds |
| [consumer-read-repeats-after-sigterm](../consumer-read-repeats-after-sigterm.md) | 2027-01-10 | It commits every 64 KiB, and waits while its output makes progress | Holds |
| [created-event-sequence](../created-event-sequence.md) | 2027-01-10 | The consumer asks the segment's voters first, and reports a later release | Holds |
| [expired-consumer-reports-deletion](../expired-consumer-reports-deletion.md) | 2027-01-10 | A deletion that passes undelivered records needs a confirmed registration | Holds |
| [gateway-queue-hides-polls](../gateway-queue-hides-polls.md) | 2027-01-10 | Each poll of a caller is one poll of the group | Holds |
| [one-team-fills-the-registry](../one-team-fills-the-registry.md) | 2027-01-10 | The registry has only a total limit. KI-482 is open | Holds |
| [python-poll-inherits-timeout](../python-poll-inherits-timeout.md) | 2027-01-10 | Each call waits for its own `max_wait` | Holds |
| [rejoin-stops-the-replacement](../rejoin-stops-the-replacement.md) | 2027-01-10 | A process keeps the epoch of its first join when it joins again | Holds |
| [replaced-instance-keeps-polling](../replaced-instance-keeps-polling.md) | 2027-01-10 | It stops, as the manual says | Holds |
| [restart-slot-epoch](../restart-slot-epoch.md) | 2027-01-10 | It refuses an epoch that no token can exceed, and a move waits for the raised token | Holds |
| [restarted-slot-skips-records](../restarted-slot-skips-records.md) | 2027-01-10 | A restart discards the slot's pages and ignores its commits | Holds |
| [false-loss-of-an-archive](../false-loss-of-an-archive.md) | 2027-01-11 | Fixed. Only answers that a node stores no copy count as a miss | Holds |
| [history-numbers-level-7](../history-numbers-level-7.md) | 2027-01-10 | Applied again. Readers skip no replacement and keep no lost record in the simulator, and a read checks its start before it takes a history from a view | Holds |
| [writers-after-a-lost-successor](../writers-after-a-lost-successor.md) | 2027-01-11 | Fixed. A writer's recovery adds the boundary of a new history number, as an open does | Holds |
