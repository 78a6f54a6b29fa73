# The ledger changed shard names

2027-01-10. Found by an independent tester (a model), client part. Release 0.3.0 has both bugs.

## How it showed

With input in ISO-8859-1, `ledger/é` and `ledger/ü` shared one log. Two payments were `APPLIED`, and one was stored. With valid input in the C locale, the answers named both shards `ledger/?`.

## Cause

The reader replaced malformed bytes, the mistake of [non-utf8-arguments](non-utf8-arguments.md). The output used the locale's charset.

## Fix

A line that is not UTF-8 gets `ERROR`, and later lines are served. The output is UTF-8. The two other readers that replace bytes read only what the benchmark itself has written.

A reviewer (a model) then found that a request also lost a trailing Unicode space, so `own` could fence another shard. Only the separators of its words are now removed.

## Test

`LedgerEncodingTest`.
