# A fenced ledger owner reported an error from stale state

2027-01-09. Found by an independent tester (a model), client part.

## How it showed

A fenced owner answered a valid payment with `ERROR ... expectedNumber=1`. The sender corrected the number, and the successor took the request for a retry
of the previous payment. Three payments were confirmed, and two applied.

## Cause

`ShardOwner.submitPayment` threw from memory. An answer without an append needs `verifyOwnership`.

## Fix

An out-of-order number is reported only after `waitForCommit` and `verifyOwnership`. Any failure of those gives `ABSENT`, which is true because nothing was appended.
A process that has released the shard also answers `ABSENT` instead of `ERROR`, since the request may be a retry of a committed payment.

## Test

`ShardOwnerTest.reportsAnOutOfOrderNumberOnlyAsTheCurrentOwner`, and for a released shard `LedgerIT.appliesEveryPaymentExactlyOnceAcrossStandbys`.

## Cost

That error takes a round trip.
