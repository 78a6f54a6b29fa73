# Concurrent recoveries exhausted a client's heap

2027-01-09. Found by an independent tester (a model), writer recovery part. A regression of [restored-writers](restored-writers.md).

## How it showed

A client with 40,000 logs used 95 MB of a heap of 224 MB. After one reset of its connections it committed nothing for 36 s, and stopped with `OutOfMemoryError`.

## Cause

Every writer started its recovery at once. Only opens and moves were bounded.

## Fix

An attempt takes one of the opens' permits, so 1,024 run per event loop. Like an open, it returns its permit when a fault blocks it, so a failed partition delays no other.

That alone would admit all of them in a restart of the cluster, where recoveries begin before a quorum is back. Beyond 1,024 running attempts, one whose metadata log has no responsive quorum therefore waits with a backoff.
Attempts that block later, at their segment, are not bounded by this.

An attempt that could not read its recovered tail from responsive nodes kept its permit until its timeout, so 1,024 of them delayed every open. A developer (a model) suspected that, and the simulator confirmed it.
A failed read now returns the permit too.

## Tests

`MassRecoveryScenarioTest`.

## Cost

After an outage, the recoveries beyond the first 1,024 start up to 2 s later. Nothing on the append path.
