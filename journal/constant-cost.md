# Is the cost per record constant from 36 to 108 nodes?

Topic: measurements. Date: 2027-01-10. Result: Yes: 1.01 times on the nodes and 1.05 in the library, at 2.16 million records/s. Writers whose hosts withheld half their cores failed appends at both sizes.

## Question

The simulator says that messages per record stay constant up to 300 nodes. It has no TLS, sockets or wake-ups, which are most of a record's cost, and [forwarding](forwarding.md) starts only above 48 nodes.
Does the CPU time per record stay within 1.15 times from 36 to 108 nodes, through a zone loss, with no failed append, stable placement and passing health?
At less than 20,000 records/s per node, fixed traffic hides the answer. That is 2.2 million records/s in all, which one machine cannot carry.

## Method

Processors differ by up to a factor of two between machines, so both sizes used the same 108 machines of 4 vCPUs for nodes and 144 of 3 vCPUs for writers.
They ran once as one cluster, and then as three clusters of 36 nodes at the same time. The hosts thus had the same load in both runs.
The code was main of that hour with the queue delay in `NodeLoad`. Each node had 20,000 records/s and 1,100 logs, with TLS.

```sh
bench/run-machine --nodes NODES --writers WRITERS --index I --start-time TIME --tls tls --node-capacity 20GiB --logs 118800 --rate 2160000 \
  --set finalCheck.logFraction=0.005 --set takeovers.rate=54 --warm-up 30 --duration 60 --workload workloads/zone-loss.yaml \
  --fault pause:a@25+20 --set 'massTakeovers=[{at: 25s, lostZoneIndex: 0, replay: background}]' --check-health 5 --check-health 55
```

The hosts withheld a mean of 0.12 to 0.18 cores from a node. A writer's machine was busy for 1.3 to 1.4 of its 3 cores before the loss and 1.6 to 1.7 during it, of which the process used 0.5 and 0.7; the rest is the machines' tunnels.
**The large size ran once.** A second round would have used the budget of the run at full load.

## Results

| | 108 nodes | 36, first | 36, second | 36, third |
|---|---|---|---|---|
| Records/s | 2,159,880 | 719,991 | 719,034 | 710,756 |
| Nodes' CPU time per record before the loss, us | 49.7 | 48.2 | 48.6 | 51.0 |
| The same over the whole run | 45.1 | 45.0 | 45.1 | 47.0 |
| The library's, over the whole run | 25.2 | 23.4 | 23.9 | 24.8 |
| Messages; socket writes per record | 0.14; 0.28 | 0.12; 0.26 | 0.12; 0.26 | 0.13; 0.27 |
| Connections of the median node | 326 | 236 | 236 | 242 |
| p50 before the loss, ms | 7.1 | 5.9 | 6.0 | 6.3 |
| The median writer's worst 10 s p99 before the loss; its probe's | 21; 28 | 15; 23 | 15; 23 | 17; 24 |
| The same during the loss | 342; 49 | 99; 64 | 118; 41 | 88; 38 |
| The same after it | 31; 27 | 28; 23 | 26; 25 | 24; 26 |
| All writers' worst 10 s p99 before the loss; the probe's | 259; 36 | 22; 22 | 252; 46 | 11,862; 40 |
| The same during the loss | 1,343; 59 | 668; 68 | 614; 50 | 13,369; 54 |
| All logs writable after the loss, s | 4.4 | 1.8 | 2.1 | 1.5 |
| The median writer's replay, s | 9.6 | 9.6 | 8.5 | 7.8 |
| Failed appends | 23,867 | 9 | 29,945 | 488,134 |
| Most cores withheld from a writer before the loss | 1.7 | 0.7 | 1.5 | 1.5 |
| Violations | 0 | 0 | 0 | 0 |
| Health before the loss | Repairing | Healthy | Healthy | Repairing |

## What this shows

- **The cost is constant.** Forwarding ran on real processes for the first time, and tripling the cluster added 38% to a node's connections.
- **The target of no failed append is missed, at both sizes.** In three clusters one writer lost half its cores, its own probe took 0.2 to 1.2 s, and its appends timed out. No design on the nodes can mask a writer that does not run. The nine failures of the fourth were not traced.
  The worst writer also spread over 13 nodes while it was starved, which made it slower still.
- **Placement moved only for cause.** At 108 nodes, three nodes were marked slow, and two of them lost about two of their four cores. The worst returned and left four times in two and a half minutes, at growing intervals.
  The repair after those moves is why health failed before the loss. Ten seconds after the zone's return, every cluster was still repairing it.
- **The mass takeover is twice as slow with forwarding**, where the simulator predicted three times. The median writer's p99 during the loss was three times as high, probably for that reason; one run cannot separate it from chance.
- **A full replay still ruins the p99 on small writers.** Each survivor read about 400 MB while it carried half as much load again. The network stage rose to 30 to 50 ms, above the 21 ms at which a log of 3,000 records/s exhausts its 64 slots.
  [Standbys](nine-nodes.md) avoid that read.
- A node's cost of 48 us is above the 39 us of [nine nodes](nine-nodes.md), which had 32,000 records/s each and 8 vCPUs. Here a node's loop ran for 0.46 s per second and waited 0.25 s for a core.

No question remains that needs more than 108 nodes.
