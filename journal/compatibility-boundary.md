# One compatibility boundary

Topic: operations. Date: 2027-01-10. Result: Nodes and clients run only from feature level 5 on, and `puffin-migration` raises a stopped cluster of any earlier release as its nodes start.

## Problem

Release 0.3.1 served running nodes and clients of 0.3.0, and converted the consumers of 0.2.0 while they were in use. A review counted the cost:
three `Legacy*` classes that 43 files mentioned, and seven classes for formats 1 and 2 with branches in 22 files. Four of the 39 known issues
existed only for clients of 0.3.0, and five more had a clause for them. Several fixes had been rejected because 0.3.0 could not follow them.

The test that should have protected upgrades ran no released binary. Its "old release" was the same build with another `Release` class,
so it could not find an incompatible format.

## Decision

Running processes and stored data get different promises.

- A **process** must support level 5. Only the previous release is mixed with this one.
- **Data** of every release opens. Decoders stay where they are, and what converts data is in `puffin-migration`.

The node has two hooks, both in the interface `Migration`: one before its start, if the stored state is below level 5, and one when it begins to serve.
The other modules keep only gates, which wait until the consumers are migrated.

## Options for a stopped cluster below level 5

These were compared by argument; only the last was built.

| Option | Why not, or why |
|---|---|
| Require an upgrade through 0.3.1 | It deletes the most. But an operator needs a second release and a second stop, and an old backup would need an old binary for ever |
| An offline converter for each directory | A cursor is committed on a quorum, so one directory may lack it. Re-encoding entries node by node also gives different bytes at one position, which R22 reports as a conflict |
| An operator's command that raises the level in ZooKeeper before the start | It makes the irreversible step explicit. But it needs the same check for running nodes, adds a step, and breaks the procedure of 0.3.1, where the nodes migrate by themselves |
| The first starting node raises the level | Chosen. It extends the check that already protected 0.1 and 0.2: a node that answers as serving below level 5 now also refuses the start |

The migration raises to level 5, not 6. Clients of 0.3.1 then work, and level 6 stays the operator's decision in both procedures.

The raise is the same write as that of `raise-level`. It replaces that command's check of each node's release by "no node is reachable that serves below level 5".
A node that is running but unreachable counts as stopped, as before. In a mistaken rolling upgrade the other zones answer, so the start is refused.

## Cursors of format 2

Clients used to read 32 cursor shards per consumer and take the maximum with the metadata log, so that they could run during the migration. That put a parameter through
five client classes, and needed an access rule that let a writer read the names of other logs. Now `CursorCall`, which every consumer's call passes, waits until no
registration has a `format2Id`. The cost is that consumers wait for the copy, once. An open needs a quorum of every partition anyway; the new dependency is one ZooKeeper write per consumer.

My first gate also blocked drops. But a node at its replica limit refuses migrated cursors, and dropping a consumer is the remedy, so a drop passes.

The stored meaning of `isMigrated` and `format2Id` is unchanged, so a migration that 0.3.0 or 0.3.1 began continues here.

`node check` fails below level 5 and during an unfinished migration, because a rolling upgrade is what an operator will attempt next. It cannot tell
which procedure is intended, so `--full-stop` states the other one. A warning with exit code 0 would have passed in scripts.

## What stays, and why

- The decoders of old journals, cluster states and entries, and segments without timestamps. They are data.
- `ZnodeAccess` still authenticates with a secret file's comments, and `TruncationGuard` reads limits without sizes. Both are in stored state.
- The in-memory half of a rebuild's promise, which was written for rebuilds by 0.3.0. A node that cannot promise the requested version still relies on it,
  so removing it would change R23.
- The bound on relayed bytes. Its only test used a writer of 0.3.0, so it looked like dead code. It also applies to a current writer that makes progress, and the test now asserts that.

One small difference from 0.3.1 is accepted. That release keeps the cursors of dropped consumers while any registered node has never started, and this one removes them.
In a mixed cluster with such a node, digests can differ until it starts. Health fails for that node anyway.

## Verification

`bin/build-earlier-release` builds a release from the git history, in about 30 s. Checked-in directories would be quicker, but they would freeze one
moment of one run, need ZooKeeper's data and fixed ports too, and could not test a refusal or a rollback.

- `RollingUpgradeIT` runs 0.3.1 with TLS, consumers and a checked history, upgrades nodes and ZooKeeper servers zone by zone, rolls back, upgrades again, and raises the level.
- `StoppedClusterUpgradeIT` lets real releases write logs, truncations, a deletion and cursors, and stops them during appends with SIGTERM or SIGKILL. It includes
  clusters that passed through several releases, which is the only way to get 0.3.1 at level 3 or 4. It also starts one new node beside the running old ones,
  expects the refusal, and then starts that directory with the old release again.

The real build found a difference within an hour. Level 6 appends data to the stored cluster state, so 0.3.1 failed with "Unexpected trailing bytes" before it
reached its check of the level. That check cannot be restored, because its decoder accepts no extension. Every state of level 6 now has a new format number,
which 0.3.1 names in its error, and the test also asserts that the refused start modifies no file.

The simulator's old release is now level 5. It still runs the current code, so it cannot find a format that 0.3.1 fails to decode. It does check that no message type of level 6 is sent before the raise.
