# A truncated log stayed refused until its repair ended

2027-01-09. Recorded as a limit before, and shown on real processes by an independent tester (a model).

## How it showed

Each replica lacked 7.5 MiB of a log that reached its limit of 64 MiB. After a truncation to 37 MiB, appends stayed refused for as long as the repair took.

## Cause

A voter that lacks records reports a lower bound, and only a complete measurement ended a refusal.

## Fix

A refusal also ends once the lower bounds of all zones in turn are below the limit. A log that is not refused is judged by the same bounds. A measurement with a failed request still ends none.

Ending it on one lower bound was not built: the node asks the zones in turn, so an empty replacement would have ended the refusal in every cycle.

## Test

`RetentionLimitScenarioTest.resumesAfterTruncationWhileEveryReplicaLacksRecords`.

## Cost

While every zone lacks records, a log can exceed its limit by the bytes that its most complete zone lacks. That was already so before its first refusal.
