# Where the time goes at full size, before the speed work of 0.4

Topic: measurements. Date: 2027-01-10. Result: At 1.2M records/s the machines mostly wait. The product turns a probe's p99 of 61 and 286 ms into 0.9 and 8.7 s, on hosts that withheld a core per node.

## Question

At the customer's full load, through a zone's loss, do machines mostly compute, wait for each other, or wait for a few slow ones? One machine cannot carry
1.2 million records/s, and has no network that a replay can saturate. The smallest cluster that carries the load has 36 nodes and 102 writers.

## Method

One run of c4763797, which has this release's correctness fixes and no speed work, on 36 machines of 8 vCPUs and 102 of 4. The hosts are shared, the least round trip is 2 ms, and traffic passes through tunnels that use the same vCPUs.

```sh
bench/run-machine --nodes NODES --writers WRITERS --index I --start-time TIME --tls tls --node-capacity 20GiB --warm-up 20 --duration 105 --linger 25 \
  --set finalCheck.logFraction=0.005 --workload workloads/zone-loss.yaml --fault pause:a@60+20 --logs 40000 --rate 1200000
bench/summarize --time-table RESULTS
```

**The hosts were worse than in [the run of 0.3](full-load-0.3.md), so the two runs do not compare the versions.** A trial with three half-busy threads lost about 0.25 cores per node. Under the real load the nodes lost a mean of 1.0, and up to 5.4.
A trial must therefore use the real load, with its network and disk traffic.

1,194,614 records/s were acknowledged, with no violation. The generator shed 292,954 of 144 million records because their logs' queues were full, and one truncation failed on a closed writer.

## The table

Three values are for the median machine, the 90th percentile and the last. The limit of a latency is the probe's: a round trip of plain TCP to two of three zones on the same machines at the same time, without TLS or disk.

| | Before the loss, 60 s | Zone a paused, 20 s | After its return, 25 s |
|---|---|---|---|
| Typical append, ms; its limit | 8.6; 4.4 | 20; 10 | 12; 4.6 |
| Slowest 1% in the worst 10 s, ms; its limit | **922**; 61 | **8,651**; 286 | **5,014**; 63 |
| That p99 by writer | 209, 2,753, shed | 2,884, 8,782, shed | 453, 3,129, shed |
| The probe's by writer | 34, 101, 401 | 255, 446, 741 | 37, 76, 322 |
| At the p99: wait for the log's 64 slots, ms | 0, 242, 3,080 | 2,245, 8,094, 10,027 | 87, 2,818, 10,027 |
| Client's queue | 8, 35, 422 | 168, 1,618, 2,083 | 11, 119, 1,821 |
| Socket | 2, 24, 380 | 186, 547, 742 | 1, 112, 354 |
| Network | 28, 129, 367 | 320, 717, 887 | 58, 304, 427 |
| Node's queue | 5, 11, 25 | 18, 67, 101 | 9, 37, 99 |
| Disk | 8, 14, 144 | 21, 57, 111 | 16, 50, 89 |
| Node machine: cores of the node process | 1.2, 1.4, 1.4 | 1.3, 1.6, 1.6 | 1.3, 1.5, 1.8 |
| All busy cores of 8; the rest includes the tunnels and the network path | 2.9, 3.2, 3.2 | 3.0, 3.4, 3.4 | 2.8, 3.4, 3.8 |
| Cores withheld by the host | 1.0, 1.6, 2.5 | 0.7, 3.3, 4.7 | 0.7, 2.5, 4.3 |
| Append loop: share of the time running; waiting for a core (medians) | 64%; 6% | 69%; 7% | 70%; 6% |
| Disk busy | 39%, 47%, 56% | 46%, 58%, 73% | 48%, 68%, 78% |
| Writer machine: cores of the writer process | 0.5, 0.5, 0.7 | 0.6, 0.7, 0.9 | 0.5, 0.6, 0.8 |
| All busy cores of 4 | 1.1, 1.3, 1.5 | 1.3, 1.5, 1.8 | 1.2, 1.4, 1.7 |
| Cores withheld by the host | 0.5, 1.7, 2.5 | 0.5, 1.9, 2.8 | 0.3, 1.2, 2.7 |
| Writer's loop: running; waiting for a core (medians) | 18%; 5% | 20%; 7% | 21%; 5% |

| Phase of the takeover | Half of the writers done | 90% | The last | Limit |
|---|---|---|---|---|
| All of a writer's new logs are writable | 2.7 s | 2.9 s | 3.4 s | 0.04 s: four round trips at the probe's median |
| All are replayed | 17 s | 35 s | 57 s | About 1 s: 350 MB per writer at the 500 MB/s of one reader thread. These machines' links, which were not measured, allow less. With standbys it is zero |

Nodes used 36 us of CPU time per record, and the client library 30. A bare program of the same shape needs about 4 and 3.4, without TLS.

## Why the last ones were last

- **Slower machines, which kept their load.** During the loss, six of the 24 surviving nodes lost more than two cores each. They still received 23% of the bytes, against an even share of 25%. With a zone down, each of them delays every commit that uses it.
- **A slow writer machine.** The slowest writer lost 2.7 of its 4 cores. Nothing can mask that, except moving its logs.
- **Waiting for the window.** A log of 3,000 records/s with 64 in flight falls behind above a mean latency of 21 ms. Its backlog then turns 300 ms of network delay into seconds. This is the largest term in every slow case.
- **The replay** raised the probe's p99 from 61 to 286 ms, and took 17 to 57 s.

## What follows

The machines mostly wait, so cheaper code will not repair this tail. In order of the expected gain:

1. Do not replay after a loss: standbys in [owner groups](owner-groups.md).
2. Leave slow nodes sooner while a zone is down, and keep a backlog from building up in the client's queue and the socket.
3. Remove the control plane's stalls, which are the first cause on a quiet machine.
4. Send fewer packets. Work outside the node process, which is presumably mostly the tunnels, costs a node machine more than that process does.

## Not explained

[A later reading](late-opens-at-full-load.md) of this run has a likely cause.

The median log was writable after 0.5 s, but nearly every writer's last log after 2.7 to 2.9 s. The run of 0.3 needed 0.48 s. Such an even time suggests a timeout, or one node that every writer waited for.
It may be a regression. One machine does not show it: with six nodes, nine writers, TLS and 1.5 ms between zones, in three alternating runs each:

| | 0.3.1 | ce932505 |
|---|---|---|
| All logs writable, ms | 383, 210, 241 | 432, 293, 225 |
| p99 of the 10 s with a zone paused, ms | 53, 28, 31 | 53, 28, 33 |
| p99 of the 6 s after its return, ms | 297, 43, 19 | 16, 1,130, 23 |
| Nodes' CPU time per record, us | 51, 49, 48 | 46, 44, 45 |
| Library's | 34, 34, 35 | 34, 32, 32 |

In the runs with 297 and 1,130 ms, the one shared disk took 5 and 16 ms per write for a second.
