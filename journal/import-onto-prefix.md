# An import onto a prefix inverted outcomes

2027-01-09. Found by an independent tester (a model), restore part. [restored-epochs](restored-epochs.md) was incomplete.

**How it showed.** The target held the export's first records, from older copies of its directories or an import by 0.3.0. After `log import`, `resolveAppend` said `ABSENT` for an acknowledged append and `COMMITTED` for an absent one.

**Cause.** A reservation started only at the log's first sequence, so the import wrote the remaining records in a resolvable epoch that the source had used too.

**Fix (R13).** `log import` sets `setRestoresExistingLogs`, so each of its opens of an existing log reserves the source's epochs. It opens a log only after verifying that it is a prefix of the export. A reservation only turns outcomes into expired ones, so it cannot cause a wrong answer.

**Rejected.** Comparing the first sequence with the log's start needs no setting, but cannot distinguish an import from [an application that opens its own log](first-sequence-of-existing-log.md).

**Test.** `ImportIT.expiresTheSourceEpochsOfAnExistingPrefix`.

**Cost.** The epochs that wrote the prefix expire too.

This missed [a log that already had all records](import-onto-complete-log.md). `setLastSourceEpochs` has since [replaced the setting](second-import-token.md).
