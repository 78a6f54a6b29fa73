# What the fixes of 0.3.1 cost

## Speed

d724e92b against 8ea60453, which had every change to the append path at that time. Three alternating runs each on an otherwise idle machine with 32 AMD EPYC vCPUs, with three nodes and 40,000 logs. No run had a failed append or a violation.

```sh
bench/run-local --rate 200000 --warm-up 8s --duration 10s --set finalCheck.logFraction=0.02
bench/run-scenario peak --rate 400000
```

| Figure | 0.3.0 | 0.3.1 |
|---|---|---|
| 200,000/s: p99, ms | 7.01, 5.06, 4.96 | 4.38, 3.95, 3.84 |
| 400,000/s: p99, ms | 5.95, 5.44, 6.53 | 5.25, 5.47, 5.76 |
| 400,000/s: p99 of the worst second, ms | 14.2, 15.2, 22.3 | 17.0, 14.8, 15.7 |
| 400,000/s: nodes' CPU per record, us | 6.98, 6.52, 7.01 | 6.90, 6.83, 7.01 |
| 400,000/s: client library's CPU per record, us | 5.38, 4.98, 5.00 | 5.18, 5.23, 5.26 |

The client library's median is 5% higher, within the range of 0.3.0's runs. No other figure is worse.

**A zone loss got slower.** `bench/run-scenario zone-kill`, d724e92b against 9b9df46a, three alternating runs. The host was noisy: the virtual CPUs waited 75 to 633 s per run, and the first pair was overloaded
(49,429 and 2,295 failed appends). No run had a violation.

| Figure | 0.3.0 | 0.3.1 |
|---|---|---|
| p99 while the zone is down, ms | 175, 21, 18 | 3,834, 71, 53 |
| p99 after its return, ms | 2,425, 81, 93 | 6,259, 55, 1,073 |

One cause was a clock query in every slow open, which a later change removed from most ([slow-open-clock](slow-open-clock.md)); the runs were not repeated after it.
Other candidates are the further round trip of an owner's replay, and that a returning zone now joins during its warm-up.

### After the later fixes

d724e92b against 65ded314, which adds the writer's recovery, the scan of partition sizes and the relays' refusals. Three alternating runs on the same kind of machine, with a quiet host. No run had a violation or an unverified log.

```sh
bench/run-scenario cpu --rate 200000 --warm-up 8s --duration 10s --set finalCheck.logFraction=0.02
bench/run-scenario zone-kill --rate 60000 --duration 42s
bench/run-scenario custom --logs 40000 --rate 100000 --warm-up 8s --duration 30s --fault pause:a@4+10 --fault pause:b@4+10 --set finalCheck.logFraction=0.02
```

| Figure | 0.3.0 | 0.3.1 |
|---|---|---|
| 200,000/s: p99, ms | 29.6, 43.0, 25.5 | 4.4, 19.3, 10.9 |
| 200,000/s: nodes' CPU per record, us | 16.4, 10.4, 10.5 | 11.5, 11.0, 11.4 |
| 200,000/s: client library's CPU per record, us | 6.70, 5.75, 5.56 | 6.33, 6.01, 6.04 |
| p99 while a zone is down, ms | 10.0, 13.0, 16.8 | 11.4, 19.1, 24.4 |
| p99 after its return, ms | 8.0, 8.1, 8.3 | 12.2, 8.8, 10.8 |
| p99 in the second second after 10 s without a quorum, ms | 3.9, 5.1, 8.8 | 5.1, 5.1, 5.3 |

The medians of CPU time are 9% higher on the nodes and 5% in the client. The p99 of a zone loss is worse in every pair. The first row varies too much to show a gain.

`zone-kill` and `dead-node` at their own rate of 200,000/s were also run against 159510f6, but the virtual CPUs waited 413 to 1,286 s per run, and most runs of both versions were overloaded before their fault.
Failed appends were 181,023, 0 and 188,812 against 54,672, 73,619 and 20,152 in `zone-kill`, and 1,810,449, 3 and 0 against 725,627, 241,069 and 62,213 in `dead-node`. No run had a violation. One run of 0.3.0 left 194 logs unverified, and four of 0.3.1 left 1 to 3.

### After the fixes of clocks, relays and writers' links

d724e92b against 6c08d9ee. Three alternating runs on the same kind of machine, with a quiet host. No run had a failed append, a violation or an unverified log.

```sh
bench/run-scenario cpu --rate 120000 --warm-up 12s --duration 15s --set finalCheck.logFraction=0.02
```

| Figure | 0.3.0 | 0.3.1 |
|---|---|---|
| p99, ms | 4.77, 3.17, 3.42 | 3.58, 3.36, 3.06 |
| Nodes' CPU per record, us | 20.7, 17.0, 17.8 | 18.8, 18.5, 17.8 |
| Client library's CPU per record, us | 9.57, 8.90, 9.58 | 9.97, 10.1, 9.46 |

Both medians of CPU time are 4% higher. At 300,000/s, against 8d6c4c4c, the disk slowed down and all six runs were overloaded: 500,982, 1,015,979 and 404,321 failed appends against 279,870, 803,532 and 332,949, without a violation.

### After the held appends and the latency accounting

d724e92b against e1831a5e, which has every change to the append path. Three alternating runs of the same command on the same kind of machine. No run had a failed append, a violation or an unverified log.

| Figure | 0.3.0 | 0.3.1 |
|---|---|---|
| p99, ms | 4.51, 3.90, 3.23 | 3.82, 3.47, 3.23 |
| Nodes' CPU per record, us | 22.1, 18.8, 18.1 | 19.1, 18.4, 18.4 |
| Client library's CPU per record, us | 10.8, 10.7, 9.51 | 10.7, 9.90, 9.72 |

Each median is within the range of 0.3.0's runs. In the last pair, which had the quietest host, both CPU times are 2% higher. Not timed: an overload, where each record of the backlog costs a further clock read, and an opener's wait for deletions.

## Availability

- A new cluster waits for every first member ([first-quorum-witnesses](first-quorum-witnesses.md)), and five or seven zones wait in more cases ([cloned-witnesses](cloned-witnesses.md)).
- A disk that stalls for 2.1 s makes its node down ([stalled-disks](stalled-disks.md)).
- A client without a cluster id waits if as many of its endpoints are unreachable and unknown to the cluster as are current ([unconfirmed-cluster](unconfirmed-cluster.md)).
- Small heaps admit fewer replicas ([index-roots-on-small-heaps](index-roots-on-small-heaps.md)).
- After a client has lost all its connections, each active log recovers its segment ([restored-writers](restored-writers.md)), and needs [another replica](recovery-at-replica-limit.md).
- An owner's replay takes one more round trip ([fenced-writer-replay](fenced-writer-replay.md)), and so does a slow open ([slow-open-clock](slow-open-clock.md)).
- After a step of the wall clock, appends wait for the nodes' time, for at most 2 s ([held-appends](held-appends.md)).
- Every accepted fork resets all cursors ([cursors-after-a-lossless-fork](cursors-after-a-lossless-fork.md)).

## Formats

Messages and the manifest have new fields, which 0.3.0 skips. At feature level 5 the cluster state also lists former addresses, and a cursor can have a [tag](cursor-epoch-tags.md). Nodes use a peer's support of that level to learn that it has the fixes, and raising it shuts out nodes and clients that lack them.
