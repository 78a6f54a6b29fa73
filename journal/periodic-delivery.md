# Periodic delivery

Topic: consumers. Date: 2027-01-10. Result: On a quiet host, a backup now adds 2% to the appends' p99. A catch-up still adds 47% to 89%, and a first copy doubles it.

## Problem

A backup may raise the appends' p99 by 10%. It [rose from about 5 to 9 ms](reader-bursts.md), and pushes took a quarter of the event loop of the node in the instance's zone.
A backup needs its progress every second, and gains nothing from a push at each commit.

## Floor

At 100,000 records/s of 1,000 B in 3,000 logs, the node in the instance's zone must copy 100 MB/s from its memory tier to a socket, which other threads can do. Its loop must only look up and answer one read per log and second.
Every node must also answer 2,048 listings and store 1,500 cursors per second. At about 3 us for each, that is 2% of the first loop and 1% of the others.
Spread evenly over loops that are a third busy, this would add about 2% to a p99 of 4.2 ms, of which 1.5 ms is the network.

## Options

| Option | Assessment |
|---|---|
| Send pushes on a bulk connection | Removes the socket write from the loop, but not the copy, the lookup and the message per record. Not built |
| The node paces a subscription | A new field and timer. Its phase differs from the progress round's, so it adds up to an interval to the recovery point. Not built |
| **The progress round drives page reads** | The round already finds each log's committed end. No change of the protocol or the node, and the records arrive just before their progress |

A round must also reach the records that were in flight, because some of them may have been acknowledged. The stream subscribes for those, and cancels at the push that reaches the round's end. An idle log keeps its subscription, which costs nothing.

## Why it is safe

The rule for `SlotProgress` is unchanged: it follows the records, however they arrive. The only new statement is a committed end, which the stream then reads as pages, and a page read trusts its range.
That end comes from a quorum's commit positions in one segment, which the round has shown to be open throughout (R15, R26). The stream accepts it only if its own view has the same open segment.
Otherwise it could read a closed segment beyond its end, where a replica may hold an uncommitted record. Without that comparison, `periodicDeliveryReadsNoUncommittedRecordOfAClosedSegment` receives such a record.

One unavailable log blocks its slot's next round, and one unavailable partition blocks all rounds. A slot whose round is 3 s late therefore returns to pushes, as does every restarted tail.
`RandomConsumerGroupTest` passed 360 further seeds with periodic delivery.

## Method

```sh
TMPDIR=/dev/shm bench/run-scenario backup --skip-restore --zone-rtt 1500us --node-capacity 8GiB --phase-seconds 8 --instance-cores 8 --no-idle-consumer
```

All runs used an otherwise idle 32-core VM, whose memory had been touched once, and loop traces. The script that sums those is in the commit "Experiment: sum the loop traces of the backup benchmark".
The earlier entry's idle consumer held every record, so the nodes never released one. Without it, the benchmark includes what holding and releasing cost, but no cursor samples.
The main branch had also become faster: a node's loop used 34% of a core without a backup.

## First series

| Variant | p99 before, during and after, ms | Added CPU time of the three loops, % of a core | Steal, s |
|---|---|---|---|
| Pushes | 4.24, **4.53**, 4.14 | 25.5, 8.3, 7.5 | 0.4 |
| Periodic delivery | 4.26, **4.98**, 4.08 | 11.6, 6.6, 8.1 | 0.6 |
| Periodic delivery | 13.9, **13.6**, 8.2 | 14.6, 3.1, 3.7 | 253 |
| With batched reads from memory | 4.29, **4.84**, 4.07 | 7.6, 4.9, 4.8 | 0.4 |
| With batched reads from memory | 4.87, **4.85**, 3.97 | 11.0, 7.0, 5.6 | 70 |
| The same, with the idle consumer | 7.71, **7.89**, 6.09 | 6.8, 0.3, 1.0 | 0.3 |

**The earlier entry's guess, and mine, was wrong.** Periodic delivery halved the load on the first loop, and the instance's from 1.5 to 1.0 cores, but its p99 was worse than with pushes.
Pushes are many small tasks on one voter. A round is a burst on all voters, 16 times a second, and now ended with a burst of 190 reads. The p99 follows the bursts, not the mean load.

## Changes

| Change | Reason, and gain by itself |
|---|---|
| Periodic delivery | See the first series |
| Held segments take turns once a second, and without a cap their scan pauses for 5 ms per segment | An owner truncates its latest records, so a consumer that keeps up holds every recently truncated segment. At half the load on a busy machine, the releaser and the scan took about 5.5% of each loop before, and about 1.5% afterwards. Both series include it |
| A round keeps 4 listings in flight, or a sixteenth of its partitions | Spreads the listings, and the reads that follow them, over about 27 ms of each phase of 62 ms |
| With periodic delivery, cursors are flushed after 50 ms | The delay of up to 1 s had collected the phases' commits into one burst of about 500 partitions. Each log is still committed every other second |
| *Reverted:* a replay's reads from memory share one task (the commit "Experiment: batch a replay's reads from memory, and select pushes by a property") | About 0.1 ms and up to 4% of the first loop, in two runs against one. That is too little evidence for a change to every takeover's replay |

## Second series

It alternated the final version with pushes and unpaced listings, in phases of 7 s.

| Variant | p99 before, during and after, ms | Against the mean of before and after | Added CPU time of the three loops, % of a core | Steal, s |
|---|---|---|---|---|
| Pushes | 4.75, **4.24**, 3.95 | -3% | 25.4, 7.2, 6.6 | 0.4 |
| Pushes | 3.95, **4.29**, 3.76 | +11% | 28.3, 7.6, 7.0 | 0.2 |
| Pushes | 4.26, **61.6**, 21.5 | The host became busy | 27.5, 7.8, 8.0 | 30 |
| Final | 4.09, **4.02**, 3.77 | +2% | 13.5, 7.7, 8.2 | 0.5 |
| Final | 4.17, **4.07**, 3.78 | +2% | 15.3, 9.2, 8.2 | 1.0 |
| Final | 5.10, **36.0**, 36.5 | The host became busy | 21.6, 5.8, 6.5 | 150 |

The two quiet runs meet the target, also against the later phase alone (7% and 8%). The third shows nothing, because its p99 stayed as high after the backup had stopped.
The two kinds of pacing together took about 0.9 ms off the first series' p99; I did not measure them apart. Against pushes, the gain is only 0.2 ms and half of the first loop's load.
Most of the change from the earlier entry's 9 ms therefore has other causes: the faster main branch, memory that was touched in advance, and no idle consumer. The final version was not run with that consumer, whose cursors the backup samples.

The loops' CPU time is seven to eight times the floor. On the first loop, starting the reads takes 4% of a core, the handoff to the socket thread 2.4%, and socket calls 4%. On the others, listings take 1.8% and socket calls 3.5%.
The first copy, at 365 and 414 MB/s, raised the p99 to 8.7 and 8.5 ms.

## The catch-up

The first series also ran `PUFFIN_CONFIG_STORAGE_CACHE_SIZE=256MiB bench/run-scenario catch_up --group --rate 50000 --backlog-seconds 28`, whose consumer receives pushes once a log is current.

| Storage | MB/s | p99 before and during, ms | Steal, s |
|---|---|---|---|
| One disk for three nodes | 486 | 4.19, **6.44** | 0.6 |
| One disk for three nodes | 523 | 4.39, **9.83** | 253 |
| tmpfs, with batched reads | 684 | 2.79, **5.99** | 0.4 |
| tmpfs, with batched reads | 396 | 9.99, **21.0** | 70 |

The second series added `--consumer-cores 8`, on the disk: 457, 537 and 522 MB/s, with a p99 of 3.91, 4.15 and 4.67 ms before, and **6.87, 6.09 and 8.81** ms during the catch-up. The third run had the busy host.
In the two quiet runs, only the slowest appends' stages `node_queue` and `disk` grew.

**The catch-up meets its rate and misses the p99.** The floor is no rise at all: the reads go to one zone, and the other two form a quorum. The p99 doubles on tmpfs too, so the shared disk is not the only cause, as [the earlier entry](consumer-catch-up.md) supposed.
In the quiet run on tmpfs, the slowest appends gained 1.9 ms before they left the client, 0.9 ms in the network stage, and 0.2 ms in the nodes' stages. The writer does no work for a catch-up, so that points to the shared machine.
The consumer's cold JVM used five cores, and the nodes were probably compiling their read path, because a catch-up lasts only 3 s.

## What remains

1. Measure a catch-up of a minute, with a disk per node and the consumer on another machine. If the p99 still rises, let a node slow its replay reads while its journal writes take long, as repair does. That was not built.
2. Compare the batched reads from memory again, with replays. They address the largest item on the first loop.
3. Repeat the final version with the idle consumer, and for a third quiet run.

## The catch-up on separate machines

One machine cannot say whether the p99 rises because of the product or because the writer, the consumer and the nodes share its cores and its disk. Three nodes, one writer and one consumer, each on its own machine, are the smallest cluster that can.

Commit 5aa33db1 ran without TLS on nodes of 4 vCPUs with a memory tier of 256 MiB. The writer appended 30,000 records/s to 3,000 logs for three minutes before one consumer started.
Both were `bench/CatchUpConsumer.java` with the wall clock instead of `System.nanoTime()`, and the consumer did not commit. One node was replaced after the trial, and the nodes then lost 0.09, 0.19 and 0.47 cores to their hosts.

| p99 of each 5 s, ms; the TCP probe's | Median | Worst |
|---|---|---|
| The 55 s before | 6.2; 4.1 | 9.5; 5.2 |
| The catch-up's 100 s | 6.7; 4.4 | 29.7; 8.2 |

The consumer verified 8.3 GB in 98 s, which is **85 MB/s**. The network was the limit: both of the node's bulk sockets had over 2 MB unsent, no thread used more than 40% of a core, and a bare TCP stream between two other machines reached 77 MB/s.

The typical p99 rose by 8%, and the probe's by 7%, so a catch-up that saturates one zone's link costs the appends little. Two of its 20 intervals had 24 and 30 ms. A second read followed at once, and had two more such intervals. The probe doubled in each of them,
but without a control period after the reads I cannot attribute them to the hosts. This is one run at a quarter of the target's rate, so **the p99 at 300 MB/s remains missed**, as measured on one machine.
