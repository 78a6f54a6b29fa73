# Finding and copying what a voter lacks

## Problem

Every retained record must reach every zone, idle logs included, at a cost that follows the differences. A node holds
80,000 replicas for 40,000 logs, and under load nearly all of them differ between voters at any instant.

## Options

The counts are arithmetic for 40,000 logs on three zones; only the last option was built.

| Option | Cost |
|---|---|
| Digests or a Merkle tree per partition | Under load every digest differs, so it degenerates to a full exchange: 480,000 states per round |
| Send every replica that changed since the last round | 240,000 states a second, a fifth of the append count at 1.2M records/s |
| **Send a replica once it has been quiet for a scan (chosen)** | Nothing for a busy log or an idle one; one state per peer each time a log falls quiet |

A busy log needs no exchange. Each append carries the commit position, so a voter that missed records skips, and then
knows its own gap. Only the last change before a silence can go unnoticed.

A lost exchange makes the sender resend the whole partition rather than track each replica per peer. That costs about
60 bytes per replica after a fault, and saves a queue that would grow for as long as a zone is away.

## Releasing a former member

The first plan compared ranges log by log between the former member and every voter, and had to decide whether a
segment that a voter does not know was deleted long ago or not yet copied. That is unnecessary. The successor in the
same zone joined after the former member left, so its positions cover everything that was committed there, and it
counts its own gaps. One answer of "no missing records" from each voter is enough.

## What a join fetches

A join first fetched every tail above the greatest commit position of its sources. Once commit notices became lazy, about
half of a busy partition's segments had such a tail. With affinity one partition can hold 40,000 segments, and on saturated
cores a returning zone took 23 s to vote. Two voters that hold a position under its own epoch's promise have committed it, so
the join now applies the reader's rule to its sources and fetches only records still in flight. The change was not timed by
itself; [the current figures](../docs/membership.md) include it.
