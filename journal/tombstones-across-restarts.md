# Repeated restarts keep tombstones alive

**Open.** Found by an independent tester (a model), scale part.

## How it shows

One node restarts every 15 s under 1,100 takeovers/s. No tombstone expires, and after about 200 s the replica limit stops takeovers. They expire about 90 s after the last restart.

## Cause

A tombstone's stamp (R15) exists only in memory. Each start, and each join that copies the tombstone, stamps it again with the current generation.

## Not built

The stamp must be durable and travel with the state. The state's flag byte has seven bits that 0.3.0 ignores in a tombstone, so it needs no feature level. Two points need a safety argument first:

- A stamp that was read from a restored metadata store is too low. Today the restart after a fork discards it. A durable one would let the rebuilt generation expire the tombstone early.
- Digests, `ReplicaRules` and the simulator's oracle treat all tombstones as one value.

Passing stamps only in a join's pages does not suffice: a node that restarts more often than every 90 s would still keep its own.

## Test

`TombstoneExpiryScenarioTest` is expected to fail.
