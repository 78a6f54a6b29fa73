# An export with an epoch above 2^62 could not be imported

2027-01-09. Found by an independent tester (a model), final part. A regression from [restored-epochs](restored-epochs.md).

**How it showed.** A log was opened with token 2^62, and then without one. `log import` stopped at that log with exit code 2, at every repetition.

**Cause.** The import passed the file's last epoch to `openWriter` as a token, which is at most 2^62.

**Fix.** [The reservation states that epoch](second-import-token.md), limited to 2^62. The log then refuses every token, as its source did, and an open without one skips from there.

**Test.** `ImportIT.importsARecordAboveTheGreatestFencingToken`.
