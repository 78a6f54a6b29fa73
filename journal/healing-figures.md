Superseded in part: these figures are of earlier builds, and [the manual](../docs/internals/membership.md) has the current ones.

# Healing times of earlier builds

These runs predate append frames, sorted runs and the present read scheduling. Each names the commit that it measured.

## Single faults

`bench/run-healing SCENARIO --rate RATE --set finalCheck.logFraction=0.1` runs 3 x 3 nodes and one writer of 40,000 logs
on loopback, with one disk. Unless a row has several, these are single runs on a shared 32-vCPU AMD EPYC VM; "steal" is the CPU time that its host
withheld. The rows are from different builds: "Commit" names the one that was measured or that added the figure. No append failed, and no run found a lost or wrong record. The targets are 2 s to heal and a worst 10 s p99 of 15 ms.

| Scenario | Records/s | Cores, steal | Result | Worst 10 s p99 | Commit |
|---|---|---|---|---|---|
| `stalled-node`: the busiest node of a zone stalls, then one of another zone five times for 300 ms | 100,000 | 32, 1% | Three voters after 1.09 and 1.12 s | 11.8 and 11.4 ms | f28451a |
| `slow-disk`: 50 ms more per write, then the same short stalls | 100,000 | 32, 0% | Three voters after 1.14 and 1.19 s | 11.3 and 9.3 ms | f28451a |
| `short-zone-return`: a zone is killed for 20 s | 100,000 | 32, 0-3% | In five runs, votes 0.9-1.2 s after its nodes serve; copies 346-448 MiB in 4.4-5.9 s | 13.4 and 13.7 ms without steal; 15.3, 16.2 and 29 ms with it, which misses the target | f28451a |
| `zone-return --duration 95s --zone-b-cores 8`: a zone is killed for 60 s | 40,000 | 24, 2% | Votes 1.06 s after its nodes serve; copies the 151 MiB that truncation left in 3.9 s | 12.4 ms | 51c2575 |
| `short-zone-return --duration 70s --zone-b-cores 8 --set truncation.logFraction=0`: 20 s, and all records are kept | 40,000 | 24, 5% | Votes after 1.11 s; copies 1,031 MiB in 29 s under load | 79 ms, around the kill. During the copy, 9 to 31 ms per second, which misses the target | 51c2575 |
| `writer-memory --duration 75s`: the busiest node of a zone stalls for 60 s | 20,000 | 12, 0% | The writer's live heap grows from 69 to 73 MiB | Not representative | 51c2575 |
| `rolling-restart --duration 75s` | 20,000 | 12, 3% | 4.3 to 5.5 s from SIGTERM to ready; no partition moves | 24 ms | 51c2575 |
| `replace-nodes --duration 118s --node-capacity 2GiB`: each node is replaced by a new one | 20,000 | 12, 0% | 10 to 13 s per node | 67 ms | 58fe92c |

The latency target needs spare cores, because a fault makes every JVM compile: a zone's return takes up to 11 more than the
steady state. With all ten processes on 12 cores, `zone-return --duration 100s` at 20,000 records/s votes after 1.84 s and
reaches 55 ms, which misses the target (recorded in 58fe92c). On 14 overloaded cores at 200,000 records/s, the first three scenarios still heal within
1.6 s, but reach 117 to 1,532 ms (recorded in 4ec7850). On [another VM](release-figures.md#a-zones-return), `short-zone-return` reached
85-272 ms, probably because three JVMs start beside the other nodes.

With `--logs 2000 --rate 20000 --node-capacity 1GiB` on 10 cores, these scenarios stop nodes for a third of the time, in slices of 10 to 50 ms
(recorded in 535f02f).

| Scenario | p99 per second until the writer moves, about 7 s | Median p99 afterwards | Before the fault |
|---|---|---|---|
| `starved-node-zone-down`: one node, while another zone is down | 35 to 48 ms | 3.4 ms | 4.3 ms |
| `two-starved-nodes`: one node in each of two zones | 23 to 48 ms | 9.9 ms | 10.8 ms, with 4% steal |
| `starved-node`: one node, which the quorum hides | Unchanged | 5.3 ms | 5.5 ms |

## Overlapping faults

Seven virtual machines with 3 or 4 cores run six nodes with mutual TLS, under `puffin verify record --rate 4000` and
`puffin bench run --logs 1000 --rate 8000` (recorded in 535f02f).

| Fault | Longest interval without a commit |
|---|---|
| A zone is isolated for 0.9 to 7.7 s, and another one as it returns | 0.21 s in eight trials |
| All zones are isolated for 3.4 s | 3.55 s |
| A zone restarts, and another is isolated 1 s before its nodes listen | 3.6 s, because restarted nodes must rejoin before they vote. About 7 s if ZooKeeper also loses its leader |

These rows predate barriers and the present order of joins. An isolated zone now has to rejoin, and a restarted one may have to wait for it.

A partition with two of its three members restarting or paused cannot commit until one of them returns. On 414b307, with 3 x 1 nodes and
mutual TLS on 10 cores under `puffin bench run --logs 10000 --rate 8000`, tail queries resumed this long after the new processes started.
[The journal](restart-quorum.md) has the method.

| Fault | Fast disks | 50 ms more per write |
|---|---|---|
| Two zones restart | 3.7 s | 3.8 and 4.7 s |
| All nodes restart | 4.9 and 5.2 s | Not measured |
