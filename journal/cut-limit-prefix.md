# A file that was cut inside a limit's prefix raised the limit of other logs

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

A file stayed cut after `logPrefix: le`, of `legacy/`. `ledger/7` then had 100 MiB instead of 1 MiB, and the complete file was refused because it lacked the limit for `le`.

## Cause

`TruncationGuard` checked the last value of `access`, but not that of `limits`.

## Fix

An unterminated last `logPrefix` of a limit is refused unless the same prefix and size were accepted before. The prefix alone is not enough: `ledger/large/` can be cut to an existing `ledger/`.
The sizes are further lines of `accepted-settings`, which 0.3.0 ignores. While the record has none, the prefix alone is compared, so an unchanged file starts after an upgrade.

## Test

`TruncationGuardTest.noTruncationOfANewLimitRaisesTheLimitOfOtherLogs`.

## Cost

A new file that ends in such a value needs a final line break, as one that ends in a rule's prefix does.
