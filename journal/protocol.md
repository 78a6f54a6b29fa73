Superseded in part by [truncation-in-segment](truncation-in-segment.md) and [standbys](standbys.md): a position now has a truncation index, and joins need witnesses.

# The replication protocol

## Problem

40,000 single-writer logs need durable appends in three zones at p99 15 ms. Ownership moves constantly, and a zone
loss forces about 13,000 takeovers at once. Each in-flight append must be settled as committed or absent, for good.

## Options

| Design | Takeover | Replacing a slow replica | Why not |
|---|---|---|---|
| BookKeeper: a ledger list in ZooKeeper | At least four metadata writes per log, so 52,000 after a zone loss, just when ZooKeeper may be electing a leader. Measured before this project: 19-24 s for 13,334 logs | The writer changes the ensemble by compare-and-set, per ledger | Central writes per log |
| Delos: sealed loglets chained by a register | One metadata write per log. A sealed tail is final only once it is in the register | Seal and chain a new loglet, per log | Still one central write per log |
| Neon safekeepers: terms and a term history per log | No central write | Joint configuration, after copying the whole log, so the time grows with the stored bytes | Files and fsyncs per log; a slow disk stays in the quorum while history is copied |
| One quorum log per name, placed by hash | No central write, about three round trips | Per partition | Every writer talks to every node. A bare TCP test between VMs had p99 2.8 ms at 9,000 socket writes/s per node, 4-36 ms at 16,500 and about 340 ms at 99,000 |
| A forwarding pointer at the end of each segment | About two round trips fewer | Per partition | Readers lose the index, and deleted segments must keep their pointers. Not built |
| **A directory and segments, both quorum logs (chosen)** | No central write, five round trips | Per partition, copying only uncommitted tails | Two layers to get right |

The chosen design takes Neon's rule for choosing and committing a tail, Delos's chain with the register replaced by a
second quorum log, and BookKeeper's shared journal. Joint consensus is unnecessary because only one zone's voter
changes and the quorum size is fixed; the price is a short period with two voters.

## Positions without marker lists

The first design, checked by two randomized models, gave each replica a list of epoch markers. It used the list to
find where two logs diverge, and sent it with every skip. The list grows with every failed open, and divergence search
is where Neon and Kafka have had bugs.

Writing the replica showed that the two uses of a quorum log never need the general case:

- Only the creating epoch adds records to a segment, so record n is the same on every replica that has it. Two
  replicas can differ only in where they end. A recovering epoch's append states that end.
- If every directory entry is a snapshot, nothing before the last entry matters.

So a position is two numbers, and an append from a new epoch replaces the whole uncommitted suffix in one message.
That needs the suffix to fit in a frame, hence the limit of 4 MiB of uncommitted records per log. At a 2 ms round
trip the limit allows one log 2 GB/s, so it does not bind.

Two further consequences:

- The model once found (1 seed in 498,000) that a stale epoch 8 could overwrite a prefix that epoch 9 had committed
  and that had been relayed under epoch 7. It needed a second refusal condition. Here the commit position carries its
  epoch, and a replica that learns it promises that epoch, so the ordinary promise check refuses epoch 8. Positions
  never decrease.
- A node may serve any stored segment record to a client that has proven the range committed. A reader therefore
  needs no right to tell a replica about commits, which the access rules require.

An attempt that failed on paper: letting a trim imply the commit position (creating epoch, trim index). That prefix is
committed, but not *by* that epoch, so a replica with a stale marker at (later epoch, smaller end) compares greater
while it lacks the records. A trim now names the real commit position, and the directory keeps each segment's closing
epoch for it.

## Every restart rejoins

The first plan kept member ids across a clean shutdown and rejoined only after a crash. We rejoin always: it is one code
path, and it is exercised by every start. It also removes two pieces of durable state. A node reads the metadata store
before it answers, so its generation is at least any that it had promised. The acknowledged position belongs to one
member id, so it need not survive either.

The rejoin merges into the node's own replicas in place. If the node is the last voter, its state only advances to
that of another fenced source, which is what one more relay would have done, so an abandoned join leaves a valid
source. If it is not (a lost disk, or a former member), nobody relies on its state, so the join replaces it and keeps
only records and commit knowledge.

## Wrong guesses from the design phase

| Guess | What happened |
|---|---|
| Merging from peers makes a restarted node safe | A model lost an acknowledged record with one rolled-back disk and all zones reachable: an old acknowledgement was still counted afterwards. Hence new member ids |
| Treat every unclean restart as a lost disk | One crash during a zone outage would stop its partitions. Hence the disk mark |
| The promise alone protects committed entries | See the stale epoch above |
