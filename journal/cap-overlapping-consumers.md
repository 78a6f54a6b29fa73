# The cap missed consumers that hold the same records

2027-01-09. Found by an independent tester (a model), consumers part.

## How it showed

Six stopped consumers each held 84% of every node under a cap of 25%. None expired, the nodes filled, and appends stopped.

## Cause

A segment was charged only to the consumer with the least cursor. Each of the six was the least in a sixth of the logs. The metrics and both alerts used the same totals.

## Fix

A scan charges every consumer from its own cursor. It measures the ranges between the distinct cursors once, and sums them. The totals exist per consumer, not per consumer and segment.

## Test

In `ConsumerCapScenarioTest`: `overlappingConsumersAreEachChargedForAllThatTheyHold` and `archivedSegmentsCountFromEachConsumersCursor`.

## Cost

One measurement per distinct cursor in a held segment, and 16 bytes to cache it. The sum of `puffin_consumer_held_bytes` over consumers can now exceed the node's size.
