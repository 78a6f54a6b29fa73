# Rebuilds, conflicts, exports and restores

| Entry | Date | Result | Status |
|---|---|---|---|
| [rebuild-descent-and-order](../rebuild-descent-and-order.md) | 2027-01-09 | A rebuild descends from exactly what it merged, and durable promises order rebuilds | Holds |
| [rebuild-into-wrong-zookeeper](../rebuild-into-wrong-zookeeper.md) | 2027-01-09 | Serving nodes verify their own store before a rebuild obtains promises | Holds |
| [rebuild-needs-admin-right](../rebuild-needs-admin-right.md) | 2027-01-09 | Every rebuild sends the request that needs `admin` | Holds |
| [rebuild-after-address-change](../rebuild-after-address-change.md) | 2027-01-09 | Waiting nodes announce their addresses to the rebuild | Holds |
| [flag-during-rebuild](../flag-during-rebuild.md) | 2027-01-09 | A rebuild repeats its write if the store has only been flagged | Holds |
| [delayed-rebuild-write](../delayed-rebuild-write.md) | 2027-01-09 | The oracle treats a delayed rebuild as a restore, and a repeated initialization as another cluster | Holds |
| [rebuild-ends-earlier-release](../rebuild-ends-earlier-release.md) | 2027-01-09 | A node of 0.3.0 keeps its incarnation in a rebuild, or the rebuild waits for its restart | Holds |
| [rebuild-ends-restarted-node](../rebuild-ends-restarted-node.md) | 2027-01-09 | A rebuild waits for a node of 0.3.0 that has restarted in a fork | Holds |
| [rebuild-ends-unreachable-node](../rebuild-ends-unreachable-node.md) | 2027-01-10 | A rebuild uses the latest start of an unreachable node in any history | Holds |
| [rebuild-keeps-unsupported-node](../rebuild-keeps-unsupported-node.md) | 2027-01-10 | A rebuild ends a process that does not support the feature level | Holds |
| [ambiguous-segments](../ambiguous-segments.md) | 2027-01-09 | After an accepted fork, joins compare the records of 0.2.0 | Superseded by [cursors-after-a-lossless-fork](../cursors-after-a-lossless-fork.md) |
| [conflict-after-empty-takeovers](../conflict-after-empty-takeovers.md) | 2027-01-09 | Epoch ranges and open segments reveal conflicts that segment lists hide | Holds |
| [conflict-in-archives](../conflict-in-archives.md) | 2027-01-09 | Nodes compare archived ranges, and the end of a segment that was closed without a marker | Partly superseded by [cursors-after-a-lossless-fork](../cursors-after-a-lossless-fork.md) |
| [deferred-archive-comparisons](../deferred-archive-comparisons.md) | 2027-01-10 | A node repeats a comparison of archived ranges that cannot run at once | Superseded by [cursors-after-a-lossless-fork](../cursors-after-a-lossless-fork.md) |
| [segments-of-given-up-disks](../segments-of-given-up-disks.md) | 2027-01-09 | Unlisted segments stay while a given-up disk or a kept copy exists | Holds |
| [export-range](../export-range.md) | 2027-01-09 | An export has the range that readers saw | Holds |
| [deleted-log-after-import](../deleted-log-after-import.md) | 2027-01-09 | An export states the end of each deleted log, and an import continues there | Holds |
| [restored-epochs](../restored-epochs.md) | 2027-01-09 | A restore reserves its source's epochs, which resolve as expired | Partly superseded by [second-import-token](../second-import-token.md) |
| [first-sequence-of-existing-log](../first-sequence-of-existing-log.md) | 2027-01-09 | `setFirstSequences` starts a reservation only in a new log | Holds |
| [import-onto-prefix](../import-onto-prefix.md) | 2027-01-09 | An import also reserves the source's epochs in an existing prefix | Holds |
| [import-onto-complete-log](../import-onto-complete-log.md) | 2027-01-09 | An import also reserves the source's epochs in a log that has all records | Holds |
| [second-import-token](../second-import-token.md) | 2027-01-09 | A reservation states the source's last epoch, so an import writes in low epochs | Holds; one case is open |
| [export-last-epoch](../export-last-epoch.md) | 2027-01-09 | Every line of an export states its log's last epoch | Holds; open for files of 0.3.0 |
| [restore-after-repeated-imports](../restore-after-repeated-imports.md) | 2027-01-09 | The first epoch after a restore stays at the time-based value | Holds |
| [import-above-greatest-token](../import-above-greatest-token.md) | 2027-01-09 | An export with an epoch above 2^62 can be imported | Holds |
| [restores-without-reservation](../restores-without-reservation.md) | 2027-01-09 | Writers of 0.3.0 keep a restore's epochs expired. Omitted logs and undeclared restores reuse them | Partly open |
| [import-input](../import-input.md) | 2027-01-09 | An import reads its whole file, and names the cause of a refusal | Holds |
| [export-coverage](../export-coverage.md) | 2027-01-09 | An export is complete only with every directory of the commit set | Holds |
| [import-outcome-limit](../import-outcome-limit.md) | 2027-01-09 | Imports respect the limit on queued outcomes | Holds |
| [restart-after-trust-disks](../restart-after-trust-disks.md) | 2027-01-09 | A restart before the last join waits again for a lost node | Open |
| [reused-address-blocks-rebuild](../reused-address-blocks-rebuild.md) | 2027-01-09 | Another cluster's node counts as unreachable | Holds |
| [token-offset](../token-offset.md) | 2027-01-10 | The entry counts skipped epochs and adds them to tokens, so a restored log is safe to open without a token, and logs that a restore lacks can expire the source's epochs too | Holds |
| [verified-exports](../verified-exports.md) | 2027-01-10 | An import refuses every cut, changed or failed export before it changes anything, and restores consumers with their held records | Holds |
| [backup](../backup.md) | 2027-01-10 | 64 hash chains that the store alone fences, and a watermark that subtracts the clock bound, restore every log to one causally closed time | Holds |
| [lost-member-after-restore](../lost-member-after-restore.md) | 2027-01-10 | From feature level 6 on, a restore of ZooKeeper no longer hides the records of a member that has rejoined since; the price is one more case in which joins wait | Holds |
| [review-of-lost-member-rule](../review-of-lost-member-rule.md) | 2027-01-10 | A reviewer (a model) found no loss in a state of feature level 6 with the final rule; the loss remains at level 5, the rule adds one outage, and the fault model became narrower | Holds |
| [backup-appended-upload](../backup-appended-upload.md) | 2027-01-10 | The verifier checks what every uploader guarantees, and a later upload cannot change an earlier version | Holds |
| [backup-completeness](../backup-completeness.md) | 2027-01-10 | The cluster's cursors prove a loss that the store hides, and a head hash can cover what retention keeps. Neither needs a new format | Holds |
| [backup-cursor-after-stall](../backup-cursor-after-stall.md) | 2027-01-10 | A sample is dated by the cluster's time after its response | Holds |
| [backup-dates](../backup-dates.md) | 2027-01-10 | Samples and changes carry their own confirmed times, and a restore searches each creation of a log by itself. A writer beyond its clock bound remains a known issue | Holds |
| [backup-gap-only-warned](../backup-gap-only-warned.md) | 2027-01-10 | A gap ends the instance, whoever finds it | Holds |
| [backup-holds-foreign-snapshots](../backup-holds-foreign-snapshots.md) | 2027-01-10 | Its consumer covers all snapshot logs by default. KI-480 is open | Holds |
| [backup-lost-shard](../backup-lost-shard.md) | 2027-01-10 | A chain must reach every cursor that the backup has committed | Holds |
| [backup-lost-timeline-object](../backup-lost-timeline-object.md) | 2027-01-10 | The next timeline takes the lost one's id from a run | Holds |
| [backup-manifest-memory](../backup-manifest-memory.md) | 2027-01-10 | A filter during decoding and a limit of entries per merge bound the heap without a new format | Holds |
| [backup-missing-end](../backup-missing-end.md) | 2027-01-10 | Every reader compares the chain with the receipts | Holds |
| [backup-missing-part](../backup-missing-part.md) | 2027-01-10 | The planner checks the parts that the restore will read | Holds |
| [backup-new-consumer-cursor](../backup-new-consumer-cursor.md) | 2027-01-10 | A consumer without a sample starts at what earlier consumers held | Holds |
| [backup-repaired-future-log](../backup-repaired-future-log.md) | 2027-01-10 | Each creation of a log is searched by itself | Holds |
| [backup-restart-heap](../backup-restart-heap.md) | 2027-01-10 | Fixed: a takeover keeps only the end state of a manifest | Holds |
| [backup-retention-heap](../backup-retention-heap.md) | 2027-01-10 | Fixed: expired versions are discarded while they are decoded | Holds |
| [backup-run-listing](../backup-run-listing.md) | 2027-01-10 | Open as KI-402. No fix was built | Holds |
| [backup-since-imported-log](../backup-since-imported-log.md) | 2027-01-10 | The search fails unless a stored record or the earliest time excludes the missing records | Holds |
| [backup-slow-link](../backup-slow-link.md) | 2027-01-10 | Fixed: bytes in flight adapt to the link, and only a stalled transfer times out | Holds |
| [backup-unresponsive-store](../backup-unresponsive-store.md) | 2027-01-10 | Fixed: an unanswered probe stops the polls | Holds |
| [consumer-restored-as-expired-too-early](../consumer-restored-as-expired-too-early.md) | 2027-01-10 | An expiry counts only from the first watermark that shows it | Holds |
| [earlier-timeline-restored-into-source](../earlier-timeline-restored-into-source.md) | 2027-01-10 | A restore refuses a cluster with the consumer of any of the store's timelines | Holds |
| [epoch-falls-after-a-second-restore](../epoch-falls-after-a-second-restore.md) | 2027-01-10 | A change states a restored log's epoch without the reservation's margin, so it never decreases | Holds |
| [export-omitted-unmigrated-cursors](../export-omitted-unmigrated-cursors.md) | 2027-01-10 | Such an export reports a problem | Holds |
| [first-import-uses-a-token](../first-import-uses-a-token.md) | 2027-01-10 | The epoch with which an import creates a log is not counted as a token | Holds |
| [foreign-digest-snapshots](../foreign-digest-snapshots.md) | 2027-01-10 | Open as KI-401. Every fix in the backup could lose a snapshot, so the name must change, which needs feature level 7 | Holds |
| [import-accepted-source-cluster](../import-accepted-source-cluster.md) | 2027-01-10 | An import refuses the cluster id in the file's header | Holds |
| [import-checked-time-with-local-clock](../import-checked-time-with-local-clock.md) | 2027-01-10 | The check for future records uses the cluster's time | Holds |
| [import-expired-exempt-consumer](../import-expired-exempt-consumer.md) | 2027-01-10 | A restored consumer has its cap exemption before any record is held for it | Holds |
| [import-expires-the-backups-consumer](../import-expires-the-backups-consumer.md) | 2027-01-10 | A backup's consumer is exempt by its name, and an expiry no longer keeps the other consumers from their owners | Holds |
| [import-refused-deleted-log-too-late](../import-refused-deleted-log-too-late.md) | 2027-01-10 | A deleted log's end is read without an open, before the first change | Holds |
| [import-refused-file-cut-inside-line](../import-refused-file-cut-inside-line.md) | 2027-01-10 | An input that ends inside an object is a file without a trailer | Holds |
| [import-released-held-internal-logs](../import-released-held-internal-logs.md) | 2027-01-10 | Exports state a consumer's flags, and the import registers them before it truncates | Holds |
| [import-revived-expired-consumer](../import-revived-expired-consumer.md) | 2027-01-10 | A consumer that has expired in only one of the two clusters is a refusal before any change | Holds |
| [import-stopped-at-source-limit](../import-stopped-at-source-limit.md) | 2027-01-10 | A stalled restore commits the cursors and truncates what it has appended | Holds |
| [later-restore-kept-old-end](../later-restore-kept-old-end.md) | 2027-01-10 | A restore refuses a log that the target has deleted at another sequence | Holds |
| [losses-without-a-given-up-disk](../losses-without-a-given-up-disk.md) | 2027-01-10 | KI-8 and KI-9 have two more triggers, after which a tail misses even the loss of a delivered record. Both are open | Holds |
| [repeated-deletion-delays-a-creation](../repeated-deletion-delays-a-creation.md) | 2027-01-10 | A repeated deletion is dated like a creation | Holds |
| [repeated-import-refused-internal-log](../repeated-import-refused-internal-log.md) | 2027-01-10 | The restore uses the cluster's rule for the logs that a consumer holds | Holds |
| [restore-false-internal-flag](../restore-false-internal-flag.md) | 2027-01-10 | A cursor that a deletion has set proves no flag. Open after retention has removed the deletion (KI-422) | Holds |
| [restore-of-all-replaced-snapshots](../restore-of-all-replaced-snapshots.md) | 2027-01-10 | The plan of a restore and retention use the cluster's rule for the logs that a consumer holds | Holds |
| [restore-order-and-consumer-flags](../restore-order-and-consumer-flags.md) | 2027-01-10 | A restored registration equals its source, every refusal precedes the first change, and only files with a flag get a new format | Holds |
| [restore-plan-exponential](../restore-plan-exponential.md) | 2027-01-10 | The search visits each registration time once per log | Holds |
| [restore-truncation-without-snapshot](../restore-truncation-without-snapshot.md) | 2027-01-10 | The plan postpones such a truncation, and compares each log with its restored snapshot. KI-421 and KI-436 stay open, and a restore names their logs | Holds |
| [stale-writer-after-a-lost-open](../stale-writer-after-a-lost-open.md) | 2027-01-10 | Nodes accept its appends until it receives the cluster state. KI-488 is open | Holds |
| [truncation-after-lost-batch-entry](../truncation-after-lost-batch-entry.md) | 2027-01-10 | Fixed. Once a disk has been given up, a truncation among earlier owners' records reads the record at its point (was KI-240) | Holds |
| [backup-limiter-after-outage](../backup-limiter-after-outage.md) | 2027-01-10 | Fixed for up to 8 connections: resets no longer reduce the limit, and slow uploads restore concurrency | Holds |
| [backup-merge-blocks-uploads](../backup-merge-blocks-uploads.md) | 2027-01-10 | Fixed: bodies above 16 MiB have their own limiter | Holds |
| [backup-slow-probe](../backup-slow-probe.md) | 2027-01-10 | Fixed: a probe causes a poll timeout only after 10 s or more | Holds |
| [backup-takeover-permits](../backup-takeover-permits.md) | 2027-01-10 | Open as KI-533: narrowing the permit gained too little | Holds |
| [backup-misses-a-loss](../backup-misses-a-loss.md) | 2027-01-11 | Open as KI-611 | Holds |
| [deletion-by-a-lost-entry](../deletion-by-a-lost-entry.md) | 2027-01-11 | Fixed. A writer deletes no segment between a given-up disk and its next commit | Holds |
