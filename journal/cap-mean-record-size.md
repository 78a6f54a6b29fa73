# The cap and the limits estimated held bytes from a mean record size

2027-01-09. Found by three independent testers (models), in the consumers, storage and commands parts.

## How it showed

A stopped consumer held 400 records of 100 B, each log's last followed by an untruncated record of 2 MiB. The node charged it 40 MB and expired it, which released its records. With large held
records before many small ones, the estimate was too low instead: a log with a limit of 16 MiB was refused at 1.3 MB of untruncated records.

## Cause

`HeldSpace.measureSegment` multiplied a segment's retained bytes by the held share of its record count. The cap, the metrics and the limits per log all used it.

## Fix

Both now use `LogStore.measureRecords`. A periodic `HeldSpaceScan` uses its rounded form, which reads only the two ends of a range and errs high by about a byte per record and index level.
It feeds the metrics. If a consumer is above the cap there, a second scan uses the exact form, and only that one expires it.

With a cap, a limit measures the records from the truncation index on. Between measurements it adds the bytes written to the newest segment, instead of following that segment's retained bytes:
a release of held records would otherwise have been subtracted twice.

## Test

In `ConsumerCapScenarioTest`: `largeRecordsOutsideTheHeldRangeDoNotCount`, `largeHeldRecordCountsDespiteManySmallRetainedOnes`, `consumerExpiresOnlyAboveTheExactCap` (to the byte) and
`largeHeldRecordsDoNotCountAgainstTheLimitOfTheirLog`.

Random seeds already mixed record sizes over three orders of magnitude. Two in five now also set a cap. At each expiry, the oracle requires that the consumer has at some time had more truncated and
unacknowledged bytes on disk than the cap. A first version of that bound also counted released records, and none of 500 seeds failed on the old code. Now 1 of 1,000 does, so the scenarios remain the stronger check.

## Cost

A few disk reads per held segment whose range has changed since the last scan. An exact scan reads the index of everything that is held, without a rate limit. A limited log that truncates is measured
once per limit's worth of appended bytes. Appends do no further work.
