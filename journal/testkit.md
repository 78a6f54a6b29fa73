# The test kit and the Micrometer binder

An application's tests could not reach the three outcomes that lose or duplicate payments: fencing, an unknown outcome and a
lost majority. `TestCluster` starts the warm-up's `ScratchCluster` and wraps its incoming connections. Neither the client nor a
production node has a new hook.

## Forcing an unknown outcome

| Option | Result |
|---|---|
| Drop messages, then close the writer | Not built: the test needs the application's `LogWriter`, and a frame holds other logs' records too |
| Fence the writer and hide its successor | Not built: it takes a whole operation timeout and uses up an epoch |
| Unbind the segment's slot, then refuse its retransmission | Chosen. It needs only the log's name. The cost is that the writer ends with `RequestRefusedException` |

The writer stops only after a majority has refused, and for `COMMITTED` each node stores the record before it refuses, so the
result does not depend on timing. `ClusterBenchmark 100 700 15000` on two overloaded cores checked 700 fencings, 700 outcomes of
each kind and a 15 s outage without a wrong result. With 40,000 logs on overloaded cores, the simultaneous opens exceeded their 10 s timeout.

A lost majority closes connections but keeps the ports bound, because another process could take a released port.

## Packaging

The kit relocates its own Netty, protocol and runtime (5.9 MB). The client's copies are minimized and not exported from its module.
It omits ZooKeeper, Jackson, Prometheus and the native libraries. It reads no machine id, so it should run outside Linux; that is untested.

## The first start

A later start takes under 0.1 s, but a JVM's first took 1.28 to 1.93 s (12 runs), including about 0.2 s for Logback. The class loading log shows no
hot spot: about 950 classes from the jar and 550 lambdas, one after another. Load on the machine was a wrong guess, because those runs
had a machine to themselves. So was the disk size: 32 MiB took 0.82-1.42 s, against 1.24-1.45 s for 128 MiB.

Five alternating runs on ten cores of a busy machine, after Logback's initialization:

| Loaded and verified on three other threads | Median, ms | Range |
|---|---|---|
| Nothing | 940 | 660-1,018 |
| Puffin's packages | 834 | 736-975 |
| Those and five of Netty's (chosen) | 762 | 665-824 |
| A recorded list of the 947 classes | 645 | 526-775 |

The list is fastest, but it is a generated file that every change would outdate. In seven further alternating runs, `ClassPreloader` itself
lowered the median from 1,015 ms (858-1,096) to 860 ms (730-896). With Logback's initialization, a first start can still exceed a second.

## Micrometer

A Micrometer `Timer` has to record every sample, which would put it on the append path. The client already keeps a histogram, so the
binder exports each bucket as a function counter. Cumulative buckets that are read at different times would count the appends in between as
slow, so one scrape reads one snapshot. A separate artifact keeps Micrometer out of the client's POM and module descriptor.

## Reproducing the figures

These results are those of 0.2.0, and were not measured again.

`ClusterBenchmark LOG_COUNT 30 2000` with the published jars, on a 32-core AMD EPYC virtual
machine. Each cell is the range of six runs' medians. A fault includes the failed append, the reopen, the resolution and a further append.

| | 100 logs | 40,000 logs |
|---|---|---|
| Start and close another, empty cluster | 52-80 ms | 63-97 ms |
| Open all logs | 0.16-0.26 s | 3.5-5.6 s |
| Fencing | 46-74 ms | 39-58 ms |
| Unknown outcome, either kind | 7-16 ms | 6-13 ms |
| Commit one append per log after a 2 s outage | 49-136 ms | 0.7-1.0 s |
| Prometheus scrape of the [Micrometer binder](../docs/operate/monitoring.md#client-metrics-in-micrometer) | 0.7-0.9 ms | 0.5-0.7 ms |
| Heap, client included | 113 MiB | 591-734 MiB |

A JVM's first start loads the classes, and takes 0.73 to 0.90 s (seven runs on ten cores), plus 0.2 s if it also initializes Logback.

With JDK 25, after `bin/package`:

```sh
repository=file://$PWD/build/release/maven-repository
cd puffin-client/src/release-test/spring-boot
mvn -Dpuffin.repository=$repository -Dpuffin.version=0.2.0 test-compile dependency:copy-dependencies
java -Xmx2g -cp 'target/test-classes:target/dependency/*' com.example.ClusterBenchmark 40000 30 2000
```
