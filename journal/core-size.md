# The size of the core

2027-01-08. The five core modules had 60,818 lines in 9ff66016 and 65,588 in e5e59fbb. The goal was to end below the first figure, with a third fewer
tuning constants, by deleting mechanisms. Compressing code, deleting comments and moving code to another module did not count. This entry covers the search for
deletions that belong to no other decision. **It found about 700 lines, against a share of 3,000.**

## How the candidates were found

- Two scans listed the methods and constructors that no production code calls: one by name in the sources, and one by descriptor in the `javap` output.
  Apart from overrides, the public API, record accessors and the fault injection of `MemoryDisk`, they found about ten short methods.
- A search for equal runs of six lines found mostly field lists and constructors. At three lines it found the copy methods of records, the two compare-and-set methods, and little else.
- The runtime and protocol modules, most of the server, half of the store, and the client's reader, quorum, cluster and callback packages were read,
  and each larger mechanism was looked up in this journal.

The wrong guess was that code which had grown so quickly would hold much dead or duplicated code. It holds many mechanisms, and nearly each has a measured gain, a fault test or a
documented setting.

## Deleted

None of these changes was timed. Only the rows that say so change behavior.

| Change | Core lines | Evidence |
|---|---|---|
| `ReplicaState` is a record. It, `MetadataEntry`, `Archive` and `EpochHistory` have generated copy methods, and a node starts without a chain of factories | 260 | Each removed method listed the components again, or only forwarded its arguments |
| `record-builder` generates the copy methods of the cluster state and of the settings records. A JKS key store replaces our own key manager for ZooKeeper. Three methods that only tests called are gone | 213 | The library runs only at build time. The TLS tests of the ZooKeeper client pass |
| `CommitTracker` and `StreamTable` use plain collections, `FrameAck` has a generated codec, and repair has one method for requests to peers | 112 | The flat array and the reused indexes served per-log appends, which frames have replaced. The new codec changes wire version 3, which was not yet released |
| `NettyRuntime` extends its loop instead of forwarding to it, and `LogView` has generated copy methods | 66 | Every removed method forwarded or copied |
| `AdminClient` fetches the cluster state through `EndpointProbe` | 31 | The probe already handled a known cluster. This changes which connections an administrative command opens |
| One `compareAndSet` replaces two methods in each metadata store | 22 | The ZooKeeper store already implemented both with one method |

## Rejected

| Candidate | Lines | Why it stays |
|---|---|---|
| Move `MemoryDisk` and the scratch cluster out of the core | 800 | Only the warm-up, the test kit and the simulator use them, but a move deletes nothing |
| The bulk socket thread | 500 | [It keeps TLS and copies of a replay off the event loop](read-scheduling.md), which is when a zone loss needs that loop |
| Replace the decorators of the callback executor by a dynamic proxy | 250 | It would put reflection on the append path, and hide which results are wrapped |
| Replace `AsyncLogStream` and `RepeatedLineFilter` by a logging library | 170 | They cover all of stderr, and their two summary lines are documented |
| Replace `PemFiles` by a library | 160 | The client has no Bouncy Castle, Netty's reader is not public, and the JDK's is a preview in 25 |
| `VarIntBuffer` and the paired varint writes | 95 | Every journal entry of a live append uses them; [varints were 13% of the loop](single-machine-speed.md) |
| `SocketSupplier` | 80 | [A growing descriptor table stalled loops for 20-45 ms](fault-latency.md), and applications lack the launcher's workaround |
| The hand-written `equals` of `Membership`, `Member` and `CommitSet` | 60 | The generated methods link for milliseconds at the first fault |
| Serve the admin endpoint with the JDK's HTTP server | 50 | Its connection limit is a system property, and it refuses the newest connection instead of closing the oldest |
| One `Bytes` record for the four messages that hold an array | 70 | It is sound, but changes 16 files and was not done |
| Merge `ClusterStateStore` into its only implementation | 40 | The interface hides the startup methods from a running node's services |
| Merge `Scope` into `RequestScope` | 35 | A `Scope` does not register with its parent, so a writer that lives for days retains no finished call. Its end listeners also run in the other order |
| One class for "share a round among the callers that wait" | 35 net | Its four users differ in retries and in when a round may start |
| Replace the semaphores of repair by counters | 0 | A semaphore also yields to live appends between grants, which each counter would have to repeat |
| Merge the two segment recoveries | 0 | One runs in a client on `QuorumCall`, and the other on a node's own replica. The server must not depend on the client |
| Generate the codecs of the cluster state and of metadata entries | 0 | They are stored formats, whose readers for formats 1 and 2 would remain |

Giving several timeouts one name would lower the number of constants, but would couple unrelated mechanisms and remove no tuning. It was not done.

## Names

The server's `AppendStream`, `ReadService` and `Placement` are now `InboundStream`, `ReplicaReader` and `PartitionPlanner`, and the consumer's `PageBuffer` is `PendingPages`.
`MAX_FUTILE_PASS_COUNT` is `MAX_INEFFECTIVE_PASS_COUNT`, and `lastUrgentMoveTick` is `lastFailoverTick`.
`LoopGate` is `CallDispatcher`, and `EXPIRED_ERA` is `EXPIRED_GENERATION`.
Documented names stay: the metric label `expired_era`, `directoryPartition`, `directoryReplicas` and `isStorageFull`.

## Counting

Lines are `wc -l` of `src/main`, with comments and imports. A tuning constant is a `static final` number or `Duration` outside the classes and names that describe
a format. Literals inside methods and the defaults in settings records are not counted, in either revision. Limiters are the constructions of semaphores; backoffs and periodic timers are counted beside them.

| Revision | Lines | Numeric constants | Tuning constants | Semaphores | Backoffs | Periodic timers |
|---|---|---|---|---|---|---|
| 9ff66016 | 60,818 | 525 | 425 | 18 | 9 | 17 |
| e5e59fbb | 65,588 | 536 | 423 | 18 | 14 | 18 |
| b7e5048d | 67,815 | 554 | 437 | 17 | 16 | 18 |
| 3efdaa5a | 68,204 | 558 | 441 | 17 | 16 | 18 |

The last two rows include timestamps, the audit log and the other work of that day. **Neither goal was reached.**

Save this script and run `python3 core_size.py 9ff66016 HEAD` in the repository.

```python
import re
import subprocess
import sys

MODULES = ["client", "runtime", "protocol", "server", "storage"]
CONSTANT = re.compile(r"static final (?:int|long|double|float|Duration)(?:\[\])? (\w+) =")
# These classes hold only byte layouts, array indexes, or limits of the wire and disk formats.
LAYOUT_CLASS = re.compile(
    r"(AppendFrame|Fields|Frames|Limits|Membership|MembershipCodec|\w+Codec|ReplicaState|Position"
    r"|RecordBatch|QuorumLogId|Cursors|CommitTracker|Recovery(Ends|Epochs)|Release|Format\w+"
    r"|VarIntBuffer|PemFiles|BatchHeader|JournalEntries|Manifest|Extent|LiveRow|DirectIo"
    r"|SpaceAllocator)\.java$")
LAYOUT_NAME = re.compile(r"serialVersionUID|VERSION|MAGIC|^(NO|NOT|UNSET|ABSENT|ANY)_|_(MASK|SHIFT|FLAG)$")
LIMITER = re.compile(r"new (?:Async)?Semaphore\(")


def run_git(*arguments):
    return subprocess.run(["git", *arguments], capture_output=True, text=True, check=True).stdout


for revision in sys.argv[1:]:
    print(revision, "module lines numeric_constants tuning_constants semaphores backoffs periodic_timers")
    totals = [0] * 6
    for module in MODULES:
        counts = [0] * 6
        for path in run_git("ls-tree", "-r", "--name-only", revision, f"puffin-{module}/src/main").split():
            if path.endswith(".java"):
                text = run_git("show", f"{revision}:{path}")
                names = [name for name in CONSTANT.findall(text) if name != "serialVersionUID"]
                is_layout = LAYOUT_CLASS.fullmatch(path.rsplit("/", 1)[1])
                tuning_names = [] if is_layout else [name for name in names if not LAYOUT_NAME.search(name)]
                file_counts = [text.count("\n"), len(names), len(tuning_names), len(LIMITER.findall(text)),
                               text.count("new Backoff("), text.count(".schedulePeriodically(")]
                counts = [a + b for a, b in zip(counts, file_counts)]
        print(" ", module, *counts)
        totals = [a + b for a, b in zip(totals, counts)]
    print("  core", *totals)
```
