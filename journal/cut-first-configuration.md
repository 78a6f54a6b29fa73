# A cut configuration or secret is accepted at the first start

2027-01-09. Found by code reading; an independent tester (a model) showed it on real processes.

## How it showed

A file that was cut before `limits:` started a node without limits. A node that started with 40 of a secret's 64 characters put them in the ACL, and locked out the others.

## Cause

The cut file has the same bytes as a complete one, and a first start has no earlier file to compare.

## Fix

No fix exists for those files: a node must accept the complete file, and so it accepts the cut one. A file can now state that it is terminated. With the first key `requireEndMarker: true`, it must end with `...`,
and the secret with a line break. `conf/node.yaml` does that. Requiring either of all files would stop every existing node, and every secret that a store saves without a line break.
The files of `local start` are written by a rename, and users append to them, so they lack the key.

## Test

`TruncationGuardTest.refusesEveryTruncationOfTheShippedSampleAtFirstStart` and `requiresTheSecretsLineBreakTogetherWithTheEndMarker`. `noTruncationDropsALimitAtFirstStart` is expected to fail, for files without the key.

## Cost

0.3.0 refuses the key, so a rollback must remove it.
