# Any principal could take a migrated consumer

2027-01-09. Listed as a limit in [consumer-holds](consumer-holds.md), and shown on real processes by an independent tester (a model).

## How it showed

`feed` registered a consumer in 0.2.0. After the upgrade, `analytics` opened it first and committed. That released 100 held records, and locked `feed` out.

## Cause

0.2.0 recorded no principal, and the first authenticated open became the owner. The same held for a consumer that was registered before TLS was enabled.

## Fix

An open takes a consumer without an owner only if no other principal has a `consume` rule that covers its prefix. Otherwise it is refused with the remedy, and the consumer keeps its records.
`puffin consumer assign` sets the owner. It also corrects an owner that 0.3.0 has recorded wrongly.

No fix can admit `feed` and refuse `analytics` without that step: the stored data is the same whichever of the two registered it. A copy of the consumer for each opener was considered. The original
would have to hold records for principals that never come.

## Test

`ConsumerOwnerTest`.

## Cost

Where several principals may consume a prefix, its migrated consumers wait for an admin. The command is a new request, which a node of 0.3.0 refuses. Its result is an ordinary registration.
