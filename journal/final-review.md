# Final review of the code

A reading of the finished code, with no part in writing it, for three things: mismatches with the libraries and the
operating system, wrong answers, and well-formed requests that harm a node or another log. It found no wrong answer, and
the eleven faults below.

## Dependencies

| Dependency | Read against | Result |
|---|---|---|
| ZooKeeper: ambiguous writes, stale reads | Programmer's Guide, "Consistency Guarantees" | No mismatch. Only `BADVERSION`, `NODEEXISTS` and `NONODE` count as not applied; after any other failure the key's version is raised before a change completes |
| Curator: session expiry | Source of `CuratorCacheImpl` and `PersistentWatcher`, 5.9.0 | No mismatch. The cache reads the znode again whenever its watch is reset, and nothing is ephemeral |
| ZooKeeper: request size | The 1 MB default of `jute.maxbuffer`, and the encoding of the cluster state | Partitions are limited, nodes are not. By calculation the limit is about 2,000 nodes with the longest names. Registration now refuses node 1,025; a test encodes the largest state with four former members per zone and partition. A check of the encoded size was rejected, because the state grows after registration and a refused join would have no remedy |
| JDK 25: direct I/O | Source of `FileChannelImpl`, `IOUtil` and `UnixFileDispatcherImpl` | **Fault 1**. Short writes are continued or stop the node; a short read counts as damage; each create, rename and delete syncs the directory |
| Netty: ownership and writability | Source of `AbstractChannel`, 4.2.21; of `SslHandler` and `AbstractEpollChannel` only in other versions | No leak or use after release in `NettyConnection`, `FrameReader` or `SendQueue`: a failed write releases its buffer. Pausing a connection stops neither the frames that were already read nor the rest of a half-closed socket's buffer: **fault 5** |

## Faults

Faults 2-8 are in `FaultyClientTest`, whose cases failed before their fixes. It runs three complete nodes in simulated
time and sends them requests that no correct client sends. The simulator has only correct clients and the fuzzers cover
only decoders, so nothing had tested the layer between them.

| # | Symptom | Cause | Found by | Fix |
|---|---|---|---|---|
| 1 | A file system without `O_DIRECT` could be formatted, and failed only at the start. With blocks above 4 KiB, the JDK refuses each read, which would be reported as two damaged manifests | Formatting used no direct I/O, and a failed read counts as damage | Reading; no such file system was at hand | Opening a directory checks both (`FileDiskTest`) |
| 2 | A client with `write` could stop a node with two requests | Commit positions near 2^63 overflowed the sum of missing records, and a negative number cannot be encoded in the node's report | Reading; then 4 of 20 random seeds | Indexes are limited to 2^60, and a replica adds at most 2^32 to a sum |
| 3 | A client with `write` could block every join of a partition, and so the restart of its nodes | It gave different replicas contradictory commit positions. Their exchange lowered a commit position's end, which left a gap in the uncommitted tail that no source could supply | Random requests only: 7 of 1,000 seeds, 0 after the fix | The end never decreases. Correct commit positions grow in both epoch and end, so nothing changes for them; 1,000 simulator seeds pass |
| 4 | A client with `read` could stall a node: 400,000 subscriptions to one segment exceeded a 20 s timeout | Each subscription and each removal copied the segment's whole list | Reading | A set |
| 5 | A client with `read` could exhaust direct memory: 200 small status requests queued 200 MiB | One socket read holds thousands of requests, and all were answered before the pause took effect | Reading | Above 64 MiB, responses become retryable failures |
| 6 | A client with `read` could exhaust the heap | Replacing a subscription left its read queued, and only plain reads were counted against the limit | Reading | Subscriptions are refused at 2^20 queued reads |
| 7 | A name could have many directories, which a listing by name cannot page through | The ordinal and partition of a directory's id were not validated | Reading | Refused |
| 8 | A client with `read` could influence placement | `DeclareLoad` and `ReportSlowNode` needed only the right to connect | Known | They need `write` on some prefix |
| 9 | Four documented label values of the refusal counters never rose | Refused handshakes and reads were not counted | Comparing docs/monitoring.md with the code | Counted |
| 10 | `node add` accepted an address that no client can parse, such as `::1:7400` | A second address pattern | Looking for repeated logic | One parser |
| 11 | `log append` on a full cluster reported only a timeout | A pending append carries no reason | Known | `LogWriter.isStorageFull` (`OperationsIT`) |

Each page of a listing also scanned the rest of its partition; it now stops at the end of the page. The metrics gained
an fsync latency histogram and an estimate of under-replicated bytes.

```sh
mvn test -pl puffin-simulation -am -Dtest=FaultyClientTest -Dserver.seedCount=1000 -Dsurefire.failIfNoSpecifiedTests=false
```

## Left open

docs/security.md states these limits. They come from reading, and were not reproduced.

- A faulty writer can leave an uncommitted tail above the 4 MiB limit, which nodes do not enforce. It
  [no longer blocks joins](repair.md#a-tail-above-the-size-limit).
  The index knows only mean record sizes, and a check on an estimate could refuse a correct writer.
- It can announce records that it never sent. The partition then stays under-replicated, but
  [releases its former members](repair.md#records-that-were-announced-but-never-sent).
- Its invalid directory entry fails every listing that includes the log.
- There are no quotas. Directory entries and markers are accepted by a full node.

## Readers

`TailFollower`, `RecordStream`, `PagePrefetcher`, `LogQuery`, `TailQuery` and `RecordFetcher` were traced for a view that
moves backwards, an unproven directory entry, a push that overtakes a query, truncation during a read and a subscriber
without demand. A stream delivers only records below a proven commit position, and holds at most its credit or its pages.

## Structure

| Finding | Action |
|---|---|
| Segment recovery and the server each assembled a tail from partial reads | One `RangeCollector`, in `puffin-protocol` |
| `FileDisk` and `ReadGroup` referred to each other for alignment | `DirectIo` |
| Two unused methods, by a count of identifiers over all modules | Removed |
| A duplicate detector's first 200 matches, 14 of them textual | Kept. The samples that were opened are annotations and parameter lists |
| A package cycle between `protocol.message` and `protocol.runtime` | `TrafficClass` moved beside `Hello`, which encodes it. `ModuleRulesTest` refuses cycles |
| A package cycle between the client's API and its implementation | Kept, as that test's one exception: only `PuffinClientBuilder` names the implementation. A service loader would hide the same dependency. Moving the builder to its own package (c2cbe2c) removed the cycle, but also `PuffinClient.createBuilder`, which breaks every program for no gain to its user; that was reverted |
| The storage and server tests each had a simulated event queue | One `ManualLoop`, in `puffin-test-support`. The simulator keeps its own, which adds clock rates, steps and violations |
| The warm-up repeated the node's wiring to its runtime | `NodeEnvironment.createOnRuntime`. The rest differs: memory disks, no ZooKeeper, no TLS |
| The load generator had a third address parser | It uses `Addresses` |
| `ReplicaIndex` is a hand-written hash table | Kept: it exists to save cache misses per append, which a library map cannot |

## Second review: buffer reuse, probes, sliced work and throttles

A model's reading of the client, protocol, server and storage changes since commit `93dcd21`. It found no lost record and
no wrong answer, and one starvation bug.

**Tail and maintenance reads could starve.** `ReadQueue`'s budget admitted 32 small reads, but those two classes have 8
threads. A worker continues with the next group itself and returns only when none may start. The other 24 workers
therefore stayed in the executor's queue for as long as further reads of that size were waiting, which could time out a
join or a takeover. It was found by reading, since the simulator does not use `FileDisk`, and was not reproduced on a
device. `ReadQueue` now starts at most one worker per thread; the new case in `ReadQueueTest` fails without that limit.

| Change | Checked | Result |
|---|---|---|
| Pooled read buffers | Every receiver of a `RecordRead`; decoding from an array that is too long | Each receiver copies or encodes during its callback. Lengths come from the extent, and a reused array is zeroed |
| Pooled payloads | Every use of `PendingAppend.payload`; `SpmcArrayQueue.relaxedOffer`, in an older version's source | Released once, on the event loop, after the last send. A full queue drops the array |
| Replica state in fields | Comparisons by identity; the copied fields | None; all nine are copied |
| Probe | `ReplicaRules.applyAppend` with an empty batch; full, fenced and expired voters; a dropped resend | It never advances a position beyond the commit position that it carries. Each probe allows another resend |
| Sliced joins and scans | Cancellation and membership changes between slices | Each join slice checks that its merge is current. Only the scan removes changed replicas |
| Throttles, paced checkpoints | Whether work always starts | One read may always run, every refused backfill read has a wakeup, and checkpoint steps run on a timer |

| Changed test | Verdict |
|---|---|
| `PuffinClientTest.doesNotCountAcknowledgementsFromAnUnknownGeneration` | As strict: it waits for two probes instead of one retransmission. With R17's generation check weakened it fails, by its 120 s timeout |
| `PuffinClientTest.refusesAppendsAtTheQueueLimitAndResumesAfterLostResponses` | The same assertions, but it now resumes by a probe. `resendsStalledRecordsOnlyAfterAGap` covers the retransmission |
| `ControllerTest.replacesNodeThatWritersReportContinuously` | Removed with its behavior: one writer host no longer replaces a node. `LaggingNodeTest` asserts the new rule |
| `InitialClusterStateTest.keepsLargestStateWithinOneZooKeeperRequest` | The bound rose from 256 KiB to 1,000,000 bytes, and the input from 301 nodes to the worst case. Stricter about ZooKeeper's limit, but it no longer bounds a typical state |
| All others | Added cases, renames, imports and moved fixtures; no assertion or timeout changed |

Left open, from reading only:

- A replay whose directory has no quorum holds an admission permit for about 1 s, and there are at most 32 permits.
  A thousand such replays delay those behind them by 30 s or more, and those have no timeout until they are admitted.
- `JoinSource.readTail` counts bytes a second time, because `RangeCollector` reports "too large" and "unavailable" alike.
- `PayloadPool` and `BufferPool` both pool arrays. They are kept apart: they differ in threads, size classes and zeroing.

## The exit code of a removed node

`OperationsIT.supersededProcessExitsWithItsOwnCode` failed once in three full runs, with exit code 1 instead of 4. It kills a node,
starts it again, waits for health and decommissions it. By hand, health passed 3 s after the kill, on the zone's other node, and a
start took 4 s. So the node can be removed before it first reads the cluster state, and that path reported a configuration error.
The failed run's stderr was not kept, so this cause is inferred from the matching exit code.

It was a fault of the product: systemd would restart a node that was decommissioned while it was down, forever. Such a start now exits
with 4. The test keeps its assertion, and also starts the node once more after the removal, which takes that path every time.

## Third review: Netty, ZooKeeper and the disk at the pinned versions

A model's reading of commit 4f6eacd. **It found no mismatch**, and two faults in the
[monitoring files](deployment-files.md#the-documented-scrape-configuration).

Netty 4.2.21's sources were available for `netty-transport` and the native epoll code. `netty-buffer`, `netty-handler` and the Java half of epoll
were read as CFR 0.152 decompiles the 4.2.21 jars.

| Our use | What the library does | Result |
|---|---|---|
| `AppendBatch` wraps `in.nioBuffer()` | A pooled buffer returns a slice of a duplicate, so later checksums cannot move it. The wrapper has exactly the frame's capacity, for direct and heap memory, and never frees it | Bounds hold. The view has no reference count, so Netty could not report a use after release |
| The lifetime of that view and of `RecordBatch` slices | The read buffer is released after `FrameReader` has delivered every frame; `handlerRemoved` runs in a later task | The store copies during the call, and the deferred response holds only numbers. The simulator overwrites each frame after delivery, so every seed checks this |
| `VarIntBuffer` writes to `array()` | Growth replaces the array; the array offset is 0 | It takes the array after `ensureWritable`, and 9 bytes hold any 63-bit value |
| `SendQueue` passes retained slices | Growing a pooled buffer may free its old memory | A chunk that has been sliced is never appended to |
| One write in flight instead of Netty's writability | `SslHandler` now suspends encryption above the high watermark, resumes on its own write's completion, and completes promises in order | The last chunk's promise still covers the flush, and suspended bytes count as queued |
| Paused reads with TLS | `SslHandler` reads on only until it has produced a message | A paused connection is read at most until its next TLS record is complete |
| `TCP_INFO` | `rtt()` is `tcpi_rtt` and `retransmits()` is `tcpi_retransmits`; a closed descriptor throws | Both calls check the channel first. The kernel's source was not read |
| `HedgedConnect` | A channel that cannot be created fails at once, with the global executor. Closing a pending attempt fails its promise. The promise succeeds before `channelActive` fires | The first is handled without a listener, the second is ignored as superseded, and the third lets the added handler measure the round trip |
| `IoLoop.canBlock` | Epoll calls it again after it has published its wakeup deadline | No lost wakeup |

The 55 tests of `puffin-protocol` also passed without `Unsafe` and on NIO, which an application that embeds the client may use. Paranoid leak detection
reported nothing in either run. Those tests do not use TLS.

```sh
JAVA_TOOL_OPTIONS='-Dio.netty.noUnsafe=true -Dio.netty.leakDetection.level=paranoid' mvn test -pl puffin-protocol
JAVA_TOOL_OPTIONS='-Dio.netty.transport.noNative=true -Dio.netty.leakDetection.level=paranoid' mvn test -pl puffin-protocol
```

ZooKeeper 3.9.6's source confirms what the first review took from its guide. A lost connection or an expired session fails pending and unsent requests
with the same codes, which we treat as unknown. A write that fails with `NONODE` or `BADVERSION` is still proposed to the quorum, as our read barrier requires.
Requests and responses are limited to 1,048,575 bytes. The client expires a session by itself after 4/3 of its timeout.

Our calls to ZooKeeper and to the file system have not changed since 93dcd21. These changes use them:

| Change | Result |
|---|---|
| The cluster state carries its change ages | One byte per node and partition, in the same compare-and-set, so an ambiguous write applies both or neither. The test of the largest state includes them. Nothing depends on the session |
| Preallocated pages | They come from the same aligned allocation, and writes are still whole blocks |
| Files are released between checkpoints | Only after the trims are durable and both manifests are past the file. A release is a rename and a directory sync, so an old extent finds a missing file, never another file's bytes. A read that overlaps a release is repeated |

### The garbage bound

`SpaceTest` allows 1.5 times the live bytes plus 524,288. It had failed once, and passed after a fix that also shifted its one schedule. Its workload
was run with other seeds and, in a throwaway copy, with random phases and periods of the trims. The bound was not changed.

| Schedules | Above the bound without the fix | With it | Smallest margin with it |
|---|---|---|---|
| The test's trims, seeds 1-300 | 8, by up to 145,644 bytes | 0 | 68,995 bytes |
| A random first round, 2,000 seeds | Not run | 0 | 35,392 |
| A random phase per log, and 700-800 rounds between the large trims; 3,000 seeds | 13 of the first 600 | 0 | 56,770 |
| The same with 1,600-1,700 rounds; 600 seeds | Not run | 0 | 81,137 |

So the fix is what holds the bound, and one seed had a 3% chance to notice its removal. The test now runs 10 seeds, of which seed 8 fails without
the fix; `-Dstorage.seedCount=300` repeats the first row. The bound is sampled 20 ms after each trim. It cannot hold at the instant of a large trim.

### Structure

| Finding | Action |
|---|---|
| Three test connections stubbed the same methods | `StubConnection` |
| Two storage benchmarks had the same listener; two commands the same ZooKeeper timeout | `FailFastListener`; `ZooKeeperTimeoutOptions` |
| Repeated setup and assertions in the affinity scenarios and `AppendBatchTest` | Shared methods |
| Unrelated classes shared the names `Watermark`, `LogWriter`, `EventLoop`, `RunOptions`, `WriterProcess` and `ManualLoop` | One of each is now `RunningMaximum`, `LogUpdater`, `GeneratorLoop`, `HistoryOptions`, `ScriptedWriter` and `SingleTimerLoop` |
| `DiskProbe` loads the `O_DIRECT` option as `DirectIo` does | Kept, 8 lines: the load generator may not depend on the storage module |
| The other textual matches among a duplicate detector's first 200 | Kept: parameter lists, option annotations, interface methods and the `with` methods of records |
| A count of identifiers found no unused method. Twelve are used only by tests | Kept: they belong to the simulator, `MemoryDisk` and the fault runner |

## Review of the join order, the load limits and recovery's choice of tail

A model's reading of bbefe78..55af8ed. It found no lost record and no wrong answer, and two regressions of 03cbb04.

**With five or seven zones, a join could stay pending for as long as two zones were silent.** A source whose tail read fails is discarded, and only
a new attempt reads it again. An attempt fails only when no read is pending, but it now retried its failed sources, and the retries of two silent
sources overlap. The partition had no quorum meanwhile. An attempt with a discarded source and no majority now stops retrying. The new case in
`RestartScenarioTest` exceeds 60 s in 5 of 5 seeds without the fix, and passes with the earlier `PartitionJoin`. Its first version passed
without the fix: it let the tail read time out, and by then both silent sources had failed too.

**SIGTERM during the warm-up acted like a crash.** The node already served, but its shutdown hook was installed only after the warm-up, so it
recorded neither its shutdown nor its final disk mark. `NodeServer.start` no longer waits for the warm-up, and termination cancels it.
`NodeServerLifecycleTest` fails without that change.

| Change | Checked | Result |
|---|---|---|
| Shortest tail | R3 and R5 | Every candidate is the greatest position of some quorum, so it contains every committed record. Once all zones have granted, a quorum reaches the chosen end |
| `mergeHistory` | Promise, owner, tombstones, directories | It differs from the earlier rule only if the states contradict each other, and keeps the greatest promise |
| Retained source reads | R18, R21 and the eras | The merge condition is the same, and the compare-and-set still follows all reads |
| Stalled joins leave the limit | Memory | They are never counted again, so each stall can add 128 joins. The bound is one join per partition, which finished joins already reached while ZooKeeper was down. Not measured |
| The warm-up flag | Threads, lost wakeups | It is used only on the event loop, and waiting joins poll it every 50 ms |
| Load limits | No permitted partition; a reservation that is never answered | The current partition is always permitted. A reservation times out after 150 ms and is withdrawn |
| `FastRetryHostProvider` | ZooKeeper 3.9.6's source | It builds the same `StaticHostProvider` as the default. `ClientCnxn` passes 1,000 ms, or 0 in read-only mode |
| The ZooKeeper factory | Curator 5.9.0's source | Curator calls it only if the builder has no `zkClientConfig`, which holds. Only `reconfig`, which we never call, needs a `ZooKeeperAdmin` |

No assertion, timeout or oracle check of the simulator was weakened in 4f6eacd..55af8ed. One test was removed: seed 7023469.

| Reverted fix | Scenario | Failing seeds |
|---|---|---|
| The synchronization's restart counter | `RepairScenarioTest`, which replaces that seed | 5 of 5 |
| Shortest tail | `TailScenarioTest` | 4 of 5 |
| `mergeHistory` | `DeletionScenarioTest` | 5 of 5 |
| Retained source reads | `RestartScenarioTest` | 5 of 5 |
| Load limits | The three overload cases of `StarvedNodeScenarioTest` | 15 of 15 |

A duplicate detector found no textual match in the changes. Left open, from reading only:

- Random seeds have no warm-up and charge no CPU time. Only the scripted scenarios cover those.
- The load limits also apply to a writer with a failed voter if every node of another zone is slow. It may then wait for the controller's substitution.
