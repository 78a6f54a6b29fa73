# Disk identity and restart

## Problem

A node that returns with an empty or older disk must not answer "absent" for a record that it once acknowledged (R20).
The old process may also still run, or have a write to ZooKeeper in flight.

## Decision

Every start takes one path, whether or not the shutdown was clean: read the recorded mark, vacate the node's voters and
raise its incarnation in one write, claim the mark's entry, begin the incarnation on disk, record it, and rejoin. This
is stricter than R21, which lets a cleanly stopped node keep its member ids.

| Option | Assessment |
|---|---|
| **Always rejoin** (chosen) | One path, exercised by every start. Its cost is the join; see the figures in [healing-figures.md](healing-figures.md) |
| Keep the member ids after a clean shutdown | Saves the join, but needs a trusted "clean" flag and generations on disk. Not built |
| Treat every start as a lost disk | One restart during a zone outage would stop its partitions. Not built |

## Races found while designing it

Each was found by reasoning, and has a test in `NodeStartupTest`.

| Race | Rule |
|---|---|
| Two processes both try to write incarnation 6; the loser gets `UNKNOWN`, reads 6 and takes it for its own | Only an acknowledged write establishes an incarnation. After `UNKNOWN` the process starts over and raises it again |
| The old process records a later mark after the new one has compared its disk. Once the new one has begun its incarnation on disk, its mark is the greater one and the evidence is gone | The new process claims the mark's entry at the version that it compared with, before it writes to its disk. A conflict starts over and finds the disk behind |
| The old process overwrites the new one's mark | It writes only at a version at which it owned the entry, and stops when it reads another owner |
| The node was already replaced when its disk was rolled back, so it has no voter to mark | Its removed members become lost too, since they are still sources for joins |

The incarnation is the version of the state that introduces it. A counter per node would repeat after the node is
removed and registered again. It also exposes a ZooKeeper that was restored from an old backup: a node refuses to start
if its disk's incarnation exceeds the state's version.

## Shutdown

A clean shutdown vacates the node's voters and records the last mark. Neither is needed for safety. The vacancy is how
the controller tells a restart from a crash ([controller](controller.md)), and the mark closes the half second in which
a rollback would be undetected.
