Superseded in part by [export](export.md): the export checks coverage and agreement.

# Command line, launcher and packaging

Timings are from a 32-core machine that other work kept at a load average of 45-105, with a three-node local cluster.
They are noisy and pessimistic; compare only rows of one table, and prefer CPU time.

## Bulk input: the in-flight window

`log append` first used the library's default of 64 appends in flight. Its CPU time was under half of its wall time on
small records, so it was waiting for round trips.

| In flight | 300,000 lines of 1,000 B | 1,000,000 lines of 1-7 B |
|---|---|---|
| 64 | 7.1 s | 24.9 s (an earlier run) |
| **1,024** | 2.9 s | 3.1 s |
| 4,096 | 3.3 s | 2.7 s |

The library keeps 64 to bound the appends that an application must resolve. The command reports only its first
unacknowledged line, so a wider window costs its user nothing. `log read` returns either log in about 2 s, startup included.

## Small input: JVM startup

A one-record command took about 1 s, nearly all of it class loading and picocli's reflection over every subcommand.

| Option | User CPU of a `log read` that times out at once | CPU to create |
|---|---|---|
| No archive | 1.23 s | |
| **Dynamic class archive** (`-XX:ArchiveClassesAtExit`) | 0.92 s | 4.0 s |
| Static class archive from a class list | 0.88 s | 6.6 s |
| JDK 25 ahead-of-time cache | 0.92 s | 8.0 s |

Against a cluster, the dynamic archive took `log append` from 0.90 s to 0.73 s, `log read` from 0.98 s to 0.77 s and
`cluster health -o json` from 1.01 s to 0.68 s. `bin/puffin` creates it once per build or installation.

- Wrong guess: the ahead-of-time cache would win. picocli is compiled to an old class file version, which that cache and the
  dynamic archive both skip, and it is the largest remaining cost.
- Building only the named subcommand's model: a usage error under `log` takes 0.72 s of user CPU, and `--version`, which
  builds all, 0.94 s. The gain was within the noise in the runs against a cluster.
- Turning off Netty's JFR events and picocli's SQL and time converters: no measurable gain; not adopted.
- `-XX:+AutoCreateSharedArchive` needs no training run, but charges the dump to whichever command comes first, which may be
  an urgent takeover. Not measured.

## The demo on two cores

| Nodes' compiler | Wall time | CPU time |
|---|---|---|
| Default (C1 and C2) | 36.8 s | 64.2 s |
| **C1 only** | 27.3 s | 41.3 s |

Measured with `taskset -c 0,1 bin/puffin demo`; the option was applied to every process of the demo, and the others
already use it. Only the demo's nodes run that way.

## Decisions

| Decision | Reason |
|---|---|
| `log append` counts its timeout in 100 ms ticks | With a deadline, a process resumed after 20 s would report "unknown" just before the fencing gave it the true outcomes |
| `log truncate` checks its argument before it opens the log | A mistyped value must not fence a live writer |
| ZooKeeper votes with an empty directory only under `--bootstrap` | By default a server with a replaced disk could form a majority with a stale peer and roll the membership back |
| The launcher runs copies of the jars | A rebuild would otherwise rewrite jars under running nodes |
| A pid file holds a random marker from the command line | A pid alone matches a reused pid, and a zombie in a container without an init process |
| `local start` returns with a warning if a join is blocked | "A returns empty while B is unreachable" must be a state that a script can set up |
| The ledger example numbers each payer's payments | A killed owner cannot report its (epoch, sequence), so `resolveAppend` alone cannot make resubmission safe. A counter per account keeps the snapshot bounded, unlike a set of payment IDs |

## Bugs

| Symptom | Cause | How found | Fix |
|---|---|---|---|
| A TLS ensemble never elected a leader | ZooKeeper checks a connecting peer's source address against its certificate, and the source was another address of the host | Following docs/operations.md with one loopback address per zone; `local start --tls` uses a single address and passed | Peers verify only the server's name. A trusted certificate already grants all access |
| JVM warnings could appear among the records of `log read` | The JVM logs to stdout by default | Review; never observed | `conf/jvm/common.options` sends them to stderr |
| Parallel test clusters could select overlapping ports | A range was checked, and bound only seconds later | Review; never observed | The range stays bound on a second loopback address as a reservation |

## Exit codes when stdout fails

`seq 10 | puffin log append x >/dev/full` exited with 1, documented as "not in the log", with all ten lines committed. Every other
command had the opposite fault: `System.out` swallows write errors, so they exited with 0 and no result.

`log append` now stops reading, waits for the lines that it has accepted, states their count on stderr and exits with 3. For the rest, one
check after the command replaces per-command handling. Its default is 3, which is never false for a command that changes something, and commands marked
`ReadOnlyCommand` get 1. The other default would make a future command that forgets the marker report a change as not made.

## Offline export

A directory alone cannot always number its records: a segment's start sequence is in the metadata log, which is usually on another node. So
`node export` merges any number of directories, and prints a null sequence rather than a guess. It omits records beyond a settled end, which a
replica can still store, because printing them would be a phantom payment. Commit positions are not synced, so the last records of an open segment
may be printed with `committed: false` although they were acknowledged. Counting copies would not prove a commit without the membership's history.

## Timings after the rewrite of the append path

`seq 1000000 | puffin log append x` had taken 2.7-2.8 s against 1.8-2.1 s for 5cb4566. The comparison was repeated on another 8-vCPU VM, with one
three-node local cluster per version. Figures are wall seconds in run order; "now" is 375abb32.

| Each version alone on a new cluster | Now | 5cb4566 |
|---|---|---|
| Append 1,000,000 lines | 5.18, 3.32, 2.74 | 2.99, 2.77, 2.38 |
| Append one line | 0.91, 0.88, 0.80 | 1.17, 0.87, 1.12 |
| Read one record | 0.70, 0.75, 0.68 | 0.71, 0.90, 1.12 |
| Read 1,000,000 records | 1.37 | 1.62 |
| `puffin demo`, on a 2-vCPU VM | 30.8, 24.9 | 24.1 |

The 5.18 s and the 30.8 s were the first runs on their VMs after boot. Next, both clusters stayed up and the variants alternated:

| Variant | 1,000,000 short lines | 300,000 lines of 1,000 B |
|---|---|---|
| 5cb4566 | 3.14, 2.84, 3.13, 2.47 | 3.19, 3.27 |
| **Now** | 3.34, 2.56, 3.28, 2.02 | 2.81, 2.43 |
| Now, `maxPendingAppendsPerLog` 8,194 | 3.53, 2.66, 2.70, 2.36 | |
| Now, `--max-in-flight 4096` | 2.16, 2.53, 2.42, 2.11 | 2.77, 2.31 |
| Now, both | 1.95, 2.06, 2.12, 2.22 | 3.27, 2.39 |
| 5cb4566, `--max-in-flight 4096` | 2.50, 2.54, 2.43, 2.46 | |

The regression appears on a new cluster, and is within the noise in the alternating runs. Those gave the new version's nodes twice as many runs,
so JIT warm-up of the nodes is a suspected cause. The nodes were not profiled.

One CPU profile of the command per version (async-profiler, 1 ms) shows a second cost. The input thread used 0.94 s against 0.61 s, because
`appendRecord` now computes the checksum and tries the frame before it falls back to the backlog. The event loop used 1.76 s against 1.43 s.

- Wrong guess: backpressure by `QueueFullException` dominates. A pending limit of 8,194 avoids it and gained nothing by itself.
- A window of 4,096 with that limit saves about 0.8 s on short lines, and nothing on long ones. Not adopted: it quadruples the documented
  number of lines whose outcome can be unknown, and does not remove either cost.
