# Why 288 nodes needed 72 s to start

2027-01-09

## Problem

288 nodes that started at once with TLS [needed 72 s](full-load-0.3.md#288-nodes), against a target of 15 s. Three earlier fixes had been guesses.
This time a temporary build logged every compare-and-set, read, forwarded request and connection attempt, with its caller, result and duration.

## Cause

The first runs had 96 real nodes on one shared 32-core machine, where every event loop is seconds late. The old code was not traced with 288 real nodes.

ZooKeeper was not the limit: its median write took 50 to 150 ms. **Every timeout answered the delay of a cold JVM with more work.**

| Timeout | What followed | Count |
|---|---|---|
| A joiner asked the controller again after 1 s, and then wrote itself | The controller's batch takes longer to compute than one node's change, so it loses the compare-and-set. Then more joiners time out | 365 and 1,420 requests timed out in two runs. See also the third row of the next table |
| A starting node waited 3 s for a recorder other than the controller | The start was written anyway, and had to be repeated | 63 and 32 timeouts |
| A starting node closed each connection after its TLS handshake | Its peers repeated the handshake | 3,974 of about 13,500 handshakes. The median connection for a join took 2.6 s |
| A node that was silent for 200 ms was probed through one node per zone | That prober stalled in handshakes with all silent nodes, and was replaced | 659 attempts to connect, against 8 after the change |
| The controller was replaced after 600 ms without a heartbeat | Its successor needed two handshakes with every node, and was late too | 8 to 11 controllers in each simulated start |

## Changes

- The controller acknowledges a join when it is queued. The joiner then asks again every 4 s, and writes itself only if it gets a refusal or no acknowledgement.
- Any recorder gets 10 s for a start. One that is not the controller refuses it after four attempts, so that the node asks the controller.
- A starting node refuses a hello but keeps the connection, and the next hello reuses it. Requests between the two are discarded, as before.
- The controller probes a node through those that confirm states with it, and so are connected to it. A pending indirect probe is not repeated.
- For 20 heartbeats after an election or a batch of starts, the controller's timeout is longer by 20 ms per node. **The price:** a controller that fails
  in that interval is replaced after 1.3 s with 36 nodes, and after 6.3 s with 288.

The [safety argument](batched-transitions.md#why-it-is-as-safe-as-a-nodes-own-write) is unchanged. A joiner never relied on the response, only on its own state.
A refused start is one whose last run was not part of a write.

Not done: one implementation for starts and joins. A start needs the acknowledgement of its write, and a join must not wait for one. The starting node still reads
ZooKeeper once a second while its recorder is silent. That made about 100 reads per start, and delayed nothing. The code grew.

## Steps

One run each, with 96 nodes. A start costs about 11 core-seconds per node, so this machine cannot be much faster than 33 s, and only the counts show a gain.
The changes were not measured one by one.

| Version | All ready | Timeouts of starts; joins | Conflicts of running nodes |
|---|---|---|---|
| Before | 36 s | 32; 1,420 | 116 |
| Reused connections, spread probers, one request per join with 4 s, and a controller timeout that doubles after each short term | 31 s | 0; 0 | 78 |
| The controller's timeout grows with the cluster instead | **56 s** | 0; 766 | **3,504** |
| Joins are acknowledged when queued | 35 s | 0; 0 | 73 |

*Failed:* doubling the timeout. A node that has just started has seen no short term, and there were still six controllers.

*Failed:* a longer timeout for joins. In the third row the controller lost every write for 26 s, while single nodes wrote eight versions a second. That is the shape of the
72 s start. The earlier entries had guessed the opposite: that the controller won every write, or spent them on moving partitions.

`ColdStartTest` starts 90 simulated nodes within 6 s, with 30 ms per handshake, slow cores and up to 100 ms per ZooKeeper message. Three seeds of that setting, and two of a restart:

| | Before | After |
|---|---|---|
| All vote after | 14.4 to 17.3 s | 11.2 to 11.9 s |
| Controllers | 8 to 11 | 1 |
| Connection ends | 15,400 to 16,800 | 6,700 to 6,800 |
| A restart of all nodes | 17.9 and 21.9 s | 17.0 and 17.5 s |

## 288 nodes

Eight nodes per 8-vCPU machine, with TLS, as a new cluster. One run each, on shared hosts. The first column is from the previous day.

| | Before | Traced, without the recorder's refusal | Final |
|---|---|---|---|
| The last node listens | 11 s | 10.3 s | 8.6 s |
| The last node serves | 72 s | 18.2 s | 12.1 s |
| All vote | | 22.2 s | **14.6 s** |

In the middle run 13 nodes served late. The last had waited 8 s for a recorder other than the controller, while the controller wrote up to 32 versions a second.
In the final run `cluster health` passed 21 s after the launch, and took 3 s. The controller still marked 126 starting nodes as down, but moved no partition.
A restart of 288 real nodes with data was not measured.

## The load, which missed its target

The final cluster then ran the load with 72 writers instead of 300, four per 8-vCPU machine.

```sh
bench/run-machine --nodes NODES --writers WRITERS --index I --start-time TIME --tls tls --no-probe --node-capacity 2GiB --node-lead 52 --writer-lead 32 \
  --warm-up 8 --duration 38 --linger 12 --workload workloads/zone-loss-3s.yaml --logs 400000 --rate 200000 --set finalCheck.logFraction=0.005 \
  --set 'massTakeovers=[{at: 10s, lostZoneIndex: 0, replay: background}]' --fault kill:a@10+10
```

| | Result | Target |
|---|---|---|
| Opening 400,000 logs | About 10 s | |
| Records/s from 7 s after the kill | 171,000 to 217,000 | 200,000 |
| The median writer's p50, by second | 110 to 390 ms, also before the kill | |
| Failed records; other operations | At least 212,501; 686 | 0 |
| The lost zone's logs writable | p50 4 to 12 s by writer; the last after 36 s | 2 s |
| 18 s after the zone's restart | All its nodes served, but about 900 of 1,024 partitions lacked a voter | |
| Controllers | 1 | 1 |

Half of the 48 surviving writers had not finished when the servers stopped, so the failures are lower bounds. The others found no violation, but left 5,057 logs unverified.
A second `cluster health`, at the end of the load, had not answered after 11 s.

The surviving zones' machines were only 6 to 18% idle. Two limits remain:

1. **Cost per record.** The median node had 1,146 connections. One node received 1,288 pings and made 3,152 socket writes a second for 1,007 records.
2. **The controller replaces nodes that are only overloaded.** It marked about 80 as down while the writers connected, and about as many in the surviving zones during the outage.
   Some opens then failed with "too few voters".
