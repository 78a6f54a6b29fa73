# A checked exception of a handler hung its request

Topic: ownership. Date: 2027-01-10. Result: Whatever a handler throws fails only its request.

Found by an independent tester of 0.4.0 (a model): find 11 of the group tests of 0.4.0, `checked-handler-exception-hangs-request`.

## How it showed

A handler threw a checked exception, as Kotlin code can. The request never completed, and the log moved.

## Cause

`ServedLog.runRequest` caught only `RuntimeException` and `Error`.

## Fix

It catches `Throwable`. An `Error` no longer discards the state, which a handler does not change.

## Test

`RandomGroupTest.callbackAffectsOnlyItsLogAndServedLogsAnswer`. The script now exits with 0.
