# Copying tails in a mass takeover

## Problem

`bench/AmbiguousTakeover.java 13000 1000` moves 832 MB from one node through the client to another. It took about twice as long as in release 0.1.0
([takeover.md](takeover.md)). The target is 0.5 s. Unless stated, figures are single runs with three nodes and the client on one shared 8-vCPU VM.

## Profile

- **The barrier (R21) was a wrong guess.** The loopback interface carried 2.47 GB, which is the initial load and one copy in each direction. The release carried 2.76 GB.
- The client's loop was saturated. Of its 7.2 and 8.7 s under the profiler, 2.1 and 2.5 s were page faults on the heap copies of the tails.
- The C2 compilers of the three JVMs used 55% of all CPU time. No compilation dominates: a node compiled 1,400 to 1,800 methods, the longest in 0.7 s.

## Changes

Milliseconds until all logs are writable. Each row includes the earlier ones. Only figures within a column are comparable. The rows from "Backpressure" on also have newer JVM options.

| Build | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| Release 0.1.0 | 2,721, 2,970 | 2,283, 2,298 | 2,565, 2,836 |
| Before | 6,126 | 3,498, 3,707, 4,425 | 5,361 |
| Tails in pooled buffers | | 3,150, 3,244 | 3,948 |
| Read from the holders first | | **7,601, 8,711** | 3,401 |
| Backpressure | 3,988, 4,730 | | 3,012 |
| Repeated version checks; one buffer view per batch | 3,841, 3,992 | 3,164 | 3,689, 4,016 |
| 128 copies at once instead of 64 | 3,847, 4,005 | 2,708 | 3,180, 3,466 |

**That result was 15 to 45% slower than the release, and far from the target.** On two cores, opens still time out after 10 s, at log 6,673 of 13,000;
the release finishes in 9.6 s. On two cores C2 takes 47% of the CPU time. `-XX:CICompilerCount=2` in all JVMs gave 2,992 and 3,110 ms on VM 1; it was not adopted, because its
effect on the warm-up is unmeasured and the application owns the client's JVM. Not tried: a warm-up that includes tail copies.

## Voters fetch the tail from each other

The copy through the client is gone. A marker or a relay carries no records, and a voter that lacks some reads them from the holder, or else from the partition's other nodes.
Each byte crosses the network once instead of twice, and a relay sends none to a voter that has the tail or refuses it.

By itself, in single runs on 10 vCPUs of a shared machine: **3,087 ms before and 2,730 ms after**, and 2,441 ms for a slightly later build. That gain is close to the noise, and the target
of 0.5 s is missed. The first 7,000 logs took 2.5 s and the other 6,000 only 0.2 s. A profile shows the receiver also copying tails for a join or barrier (R18, R21), which probably did those.
Half of the nodes' CPU time or more is still compilation. Each node's bulk thread used 0.49 s in that run, so the target would need several of them even with compiled code.

*Two wrong guesses* about the limit, against 2,386 ms for the same build: 256 fetches at once instead of 64 took 2,327 ms, and fetching on the control connection 2,368 ms. Neither was kept.

**Why it is safe.** R4 and R7 changed only in who transports the records.

- After the fetch, the voter checks admission again and executes an ordinary append with those records. That equals a delayed message of the former protocol,
  so a seal, a tombstone or a removal during the fetch refuses it as before.
- An index of a segment never has two different records, and a record's checksum covers its segment and index. Any node's copy is therefore the right one.
  The marker alone decides the end.
- A failed fetch leaves a gap, and a voter with a gap acknowledges nothing. A committed marker still means that a quorum stores the whole tail.
- The opener used to read the tail before it sent a marker, so it could still choose another donor (R3). Now it may have sent one when the donor hangs.
  An epoch must have only one marker, so the opener chooses again at a recovery epoch (R25), from new grants.

**A defect in that retry.** A seal at a recovery epoch is granted above the promise of every owner, so it no longer tells the opener that it has been fenced.
Its grants could show a later owner's committed marker. The opener would then have sent an entry that closes the segment at an epoch above its own,
which no client can decode. Such a marker proves that the metadata log has granted a later epoch, so the open now fails as fenced. This fix has no effect on speed.

`TakeoverScenarioTest` covers the fetch and the hanging donor, and `AbandonedOpenScenarioTest.openerThatRetriesAboveALaterOwnersMarkerSendsNoEntry` the defect.

## A stall on an outdated cluster state

Three of about 20 runs on a 32-core machine stopped midway, with every running open waiting for 6 s or more. Nodes announce a new state only on append connections,
and a successor has none yet. When the silent node was removed, the votes carried a later generation and did not count. That caused one ping to a random node.
If it was the silent node, nothing repeated the check: the voters had answered, and a connection that has other traffic sends no pings.

The defect was older than the reads from holders, but the two slow runs above probably show it. A quorum call now repeats the check at every tick while a vote is ahead of
the client's state. `TakeoverScenarioTest.openKeepsCheckingForTheStateThatItsVotesRequire` fails for 11 of 20 seeds without that. None of the ten later runs on eight cores stalled.

The first guess for the stall was a congestion collapse: a full send queue counted as a failure, two failures released the operation's permit, and that admitted
more operations. A full queue is now backpressure. With the receiving node paused for 0.6 s, that measured 3,998 ms against 4,073, so **no gain**. It stays because 128 copies fill a send queue.

## Tail delivery follows the growth of the cache

Delivery p99 was also worse than in the release. It follows the append p99, and that is high while the nodes touch the pages of their caches for the first time.

| Load, a quarter of the logs tailed | Build | Allocating threads, % of a core | Append p99 | Delivery p50 / p99 |
|---|---|---|---|---|
| 30,000/s, quiet VM | Release | | 2.8 ms | 2.6 / 4.8 ms |
| | Current | 18, 23 | 2.8, 3.8 ms | 1.7 / 4.4, 2.2 / 5.9 ms |
| 30,000/s, noisy VM | Release | | 6.0 ms | 3.3 / 9.5 ms |
| | Current | 28 | 10.6 ms | 4.4 / 16.0 ms |
| 30,000/s, 16 GiB nodes, after 20 s | The cache keeps growing | 51 | 6.9 ms | 2.5 / 9.0 ms |
| | Trimmed pages are reused | Below the report's threshold | 4.3 ms | 2.1 / 6.1 ms |
| 100,000/s | Release | | 10.2 ms | 4.9 / 14.6 ms |
| | Trimmed pages are reused | 59 | 10.2 ms, and 4 ms in the last three seconds | 3.6 / 15.4 ms |
| | Pages of released files are reused (kept) | 63 | 16.5 ms | 7.8 / 25.5 ms |

The last run was minutes after the two before it, on a host whose noise varies, so it does not rank the two kinds of reuse. The store has only the second kind.

## Fixed costs

At 5,000 records/s from four writers, with 40,000 logs and tails, the nodes' CPU time was 52% loops, 26% journal threads, 15% compilers, 2% garbage collection and 2% cache growth.
Handlers were 18% of a loop; most of the rest was socket calls and wakeups. The clients' time was 61% loops, 27% compilers and 11% generator.
At this rate nearly every record has its own messages, disk write and wakeups. A third of that cost needs batches, and so a delay, which was not added.

Twelve writers and six nodes at 15,000 records/s saturate the VM: 206 us per record on the nodes and 243 on the clients, against 201 and 239 in the release.
That run left five checks unverified; the two printed failures were tails whose first record had been truncated before they read it. The cause was not investigated.
