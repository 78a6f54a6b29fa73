# A restore registers consumers first, with their flags

Topic: recovery. Date: 2027-01-10. Result: A restored registration equals its source, every refusal precedes the first change, and only files with a flag get a new format.

## Problem

Ten finds of 0.4.0 had two causes. Backup and restore restated which logs a consumer holds as `startsWith`, and stored no flags. And the restore learned some facts about its target only by changing it.

## Decisions

**One rule.** `ConsumerDescription.holdsLog` calls `ConsumerRegistration.holdsLog`, and both `StoredConsumer` and `SourceConsumer` call that. The backup may not depend on the protocol module, so the rule is reached through the client's API.

**Formats.** Release 0.4.0 ignores unknown JSON fields, and reads any non-zero byte as "expired". An export with a flag therefore has `formatVersion` 2, and so has a run with one. Everything else keeps version 1 and its bytes, because an upload's hash covers its re-encoded consumers.
Raising the version always would have told old backups from new ones, but would stop an instance of 0.4.0 beside a new one in every backup that has any consumer.
The price is that an unflagged consumer in a backup may be a flagged one of 0.4.0, and that the restore cannot warn of it. An import can, because a new export states both flags.

**Old data.** A cursor in an internal log proves that flag, because the cluster reported cursors only in held logs. Nothing proves a cap exemption.
One false positive remains: 0.4.0 gave every matching consumer a cursor at a deletion, so a snapshot log that was deleted and created again makes an ordinary consumer look flagged. That keeps too many records, never too few.
A target's consumer may have more flags than its source, which lets an operator supply what an old file lacks.

**Order.** Consumers are registered before the first append. Each log is then appended, gets its cursors, and is truncated by one writer. A wait of 200 ms without progress commits the cursors and truncates what is committed.
Truncating at every full window was rejected without a measurement: it adds three round trips per window to every restore, for limits that few clusters have.

## Costs

- Cursors were committed in batches of 1,000 logs, and now take two round trips for each log, 16 to 128 logs at once. No writer stays open until the end any more.
- A log at its limit resumes about 2 s after each truncation.
- An interrupted restore leaves the consumers with the restoring principal until it is repeated.
- Release 0.4.0 refuses the export of a cluster with a backup, whose consumers are exempt.

## Tests

`RandomRestoreTest` restores random flags, deleted logs and cursors into used clusters, with interruptions; 100 seeds passed. `ReleasedBackupTest` and `ReleasedFormatsIT` use files that a build of 0.4.0 wrote.
