# Tests that fail rarely

## A certificate test that hung in 2% of runs

`DeploymentIT.zooKeeperAdoptsRenewedCertificatesAndReportsUnusableOnes` timed out once in CI, and the output did not say in which wait.

The test replaces ZooKeeper's authority, waits until the nodes export the new expiry, and then empties server 1's file. That gauge is the minimum
over the servers that respond, so server 2 alone satisfies it. If server 1 had not reloaded yet, it correctly kept its previous certificate, which no
node trusts any more, and its `tls_reload_failing` gauge could never be read.

A probe at that line showed server 1 behind in 2 of 95 runs; the first 15 had suggested that the guess was wrong. The test now waits for server 1's
own log line, and all 95 runs passed with that wait. No assertion or limit changed.

## A search for the other races

Every test with real threads, sockets or processes was read for waits that do not imply the next step. Plain repetition finds little: all real-process
tests passed on two shared cores before any of these fixes. Two temporary perturbations found more:

- **Stalls:** each event loop sleeps for a log-uniform time of up to 0.05 to 2 s, about a fifth of the time.
- **Pauses:** SIGSTOP of a random test JVM or cluster process for up to 1.5 to 6 s.

### Reproduced

| Race | Evidence | Fix |
|---|---|---|
| **Product:** with TLS, a reset between a connect and its handshake stopped the connecting node or client. The handshake's first write closed the socket, and setting `TCP_NODELAY` then threw on the loop | `NodeServerLifecycleTest` hung once under pauses and once under stalls; reading had missed it. The new `MutualTlsTest` case failed on the old code | The bootstraps set the socket options |
| **Product:** a kill through a pid file returned when the command line vanished, which precedes the release of ports and locks | `BackgroundProcessTest` failed on the old code | Wait until the last thread has exited |
| An open needs two stub nodes, so the third applied the test's next rules to the open's requests | `AppendPathTest` failed with one node delayed by 300 ms | Metadata requests keep the rules of their epoch's first request |
| The paused writer of `WriterFaultIT` rolled its segment, and the test watched the old one. Its setup also had to end before the writer closed its silent connections, after 5 s | Failed under stalls. The first guess, a deferred third copy, was wrong: an export showed all 144 records in every zone | The setup repeats on a new log until it has the intended tail |
| `FileFaultIT` corrupted a record in the oldest journal file, which compaction may already have moved | Failed under pauses, after the fix for a lagging node below. The kept directory had archive files instead | The test damages every file that contains the record |
| `ZooKeeperMetadataStoreTest` assumed that no write has an unknown result | Hung after a pause of 2.2 s | Writes are resolved by reading; the server omits fsync |

### Found by reading, not reproduced

| Race | Fix |
|---|---|
| A port reservation ended with `local start`, so a parallel test could take the ports of a stopped cluster, or the six that a growing one needs | The test holds the reservation and passes `--base-port` |
| Ports came from binding port 0 and closing it, which can also return one port twice | A reservation, or fixed ports in a random loopback subnet |
| `cluster status`, `cluster health` and the rebuild preview were asserted once, right after a start or a kill | `CommandRunner.waitForOutput` |
| A stall of 700 ms removes a node's votes: after a rebalance, or just before the ZooKeeper outage, which then exceeds the fault model | These steps repeat only if that has happened |
| `Process.onExit` of an exited process waits for whatever has reused its pid | `Signals.killProcess` |
| Deleting a running node's files failed if the node renamed one | `deleteIfExists` |
| `FileFaultIT` expected a record in the oldest file of a node that may have lagged | Wait for health after that record |
| `ResourceLimitsIT` read an asynchronous log once, and wrote to connections that the node may evict | Wait for the lines; one write per connection |
| Two generator tests assumed that their thread ran within 1 s, and a probe test that 20 MiB took under 5 s | Repeat a run that did not reach the fault; a longer timeout for a slow probe |
| `FaultRunIT` expected a throwing callback, which each append had with a probability of 1 in 5,000 | A recorder's first callback throws, and then every 5,000th |
| The stable period of `FaultRunIT`, 5 s, was shorter than any timeout, so its progress check could not fail | 45 s, which contains one whole 20 s wait of a blocked append |

A rebalance did not finish while a node kept stalling for more than 700 ms, which failed `OperationsIT` under stalls of 1.5 s. That was first taken for intended behavior.
But the command ended the recovery delays only once, and each later stall doubled the delay, up to 640 s. It now ends them at every poll. With a stall of 1.5 s every 9 s,
`AdminClientTest` times out without that change. A flag in the cluster state would survive the command, but would also disable the backoff with no operator present.

`DisasterRecoveryIT` failed once because `trust-disks --yes` refused its own preview. That was first put down to a race at node start. In fact the command compared two
whole plans, which contain the state's version, and any unrelated write raises that. An operator who took 30 s to confirm was always refused, because the tombstone
generation had risen meanwhile. The second plan is now computed with the first one's version; the node still refuses if a named node has started since then.

All jqwik properties and fault schedules have fixed seeds. `TimeoutLocationExtension` puts the blocked source lines into the message of a timeout.

### What still depends on speed

An attempt raised the timeouts of the scripted writer and the recorders from 10 s to a minute, and an independent reviewer (a model) rejected it: `WriterFaultIT` asserts outcomes that depend on that timeout.
A later change kept every timeout whose expiry a test needs, and removed its effect on the set-up. These races were found by reading, and not reproduced:

| Test | Limit on a mere wait | Now |
|---|---|---|
| `WriterFaultIT` | The scripted writer's first open, in a cold JVM | It repeats a timed-out open for a minute |
| `OperationsIT`, unknown outcome | `--timeout 10s` also covered the first record | A timeout there selects a new log, at most six times |
| `OperationsIT` (TLS), `RollingUpgradeIT`, `DisasterRecoveryIT` | A `--timeout` of 3 to 10 s, within which the command had to learn why it is refused | `CommandRunner.waitForFailure` repeats it until it names the cause. Every run must fail |
| `MutualTlsTest`, resumed sessions | Three connections had to precede the certificate's expiry | If they did not, the set-up repeats with twice the validity |
| `LedgerIT`, `TestClusterTest`, the release's `FaultTest` and `log read` | The default timeout of clients that only prepare or check | One or two minutes |

These limits of 10 s remain:

- The scripted writer's timeout after its pause, and the recorders' operation timeout, whose expiry the history checker must see.
- The default timeout of the ledger, the quickstart, the Spring Boot application and `TestCluster.fenceLog`, which run as users run them.

The loops of `DisasterRecoveryIT`, `OperationsIT` and `SlowLogsIT` repeat a set-up only on evidence that it missed the intended state, and never repeat an assertion.

### A stop that is not simultaneous

`DisasterRecoveryIT` once waited in vain for the advice to trust two empty disks. Health asked for the third node instead, as it rightly does if one of the two has left the commit set.
The logs were gone, so this cause is inferred. Stopping one node 0.6 s before the others did pass the barrier, and that cluster then healed from the third node alone. Three tests now repeat their
first start and stop until the commit set has all nodes. Killing the nodes instead would have left the third one a continuous voter, which is another case.
