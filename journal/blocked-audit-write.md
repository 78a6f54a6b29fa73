# A blocked audit write was not reported

2027-01-09. Found by an independent tester (a model), from leads of earlier code reading.

## How it showed

With a write blocked, as on a frozen volume, `puffin_audit_failing` stayed 0 and no entry was written.

## Cause

Only an exception set the flag.

## Fix

A write that has been pending for 5 s counts as failing.

## Test

`AuditLogTest.failsWhileAWriteBlocks`.

## Cost

None.
