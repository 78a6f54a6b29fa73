# Opens that waited for a release blocked other opens

2027-01-09. Found by an independent tester (a model), who followed leads from code reading.

## How it showed

With 1,100 pending `openWriterAfter` calls, an unrelated open took 28 s, until their releases timed out.

## Cause

An open kept one of its event loop's 1,024 permits while `ReleaseBarrier` delayed it.

## Fix

It returns the permit at the barrier, and acquires another after the release.

## Test

`HandoverScenarioTest.opensALogWhileMoreTakeoversThanPermitsWaitForTheirRelease`.

## Cost

One more task on the event loop after a release.
