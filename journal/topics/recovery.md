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
