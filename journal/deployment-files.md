Superseded in part by [alert-tests](alert-tests.md): several alert rules have changed.

# Running the deployment files

The systemd units, the completion script, the alert rules and the dashboard had been written but never run. They were tried
against the release archive, on a local three-node cluster with TLS.

| File | Tried with | Result |
|---|---|---|
| Units | `systemd-analyze verify` (systemd 252), and the node's command line as an unprivileged user with an empty environment | No warning. SIGTERM exits with 143, a bad configuration with 2. **Bug 1** |
| Completion | zsh 5.9 and bash 5.2 on a pseudo-terminal | Subcommands, flags and paths complete. **Bug 2** |
| Alert rules | `promtool check rules`, and Prometheus 2.42 over mutual TLS with every `for` shortened to 3 s | Eight rules fired on their faults. **Bug 3** |
| Dashboard | All 20 queries through Prometheus, under load | Each returns plausible series. Every exported `puffin_` metric is documented, and the reverse |

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | By reading the unit beside the exit codes: a replaced machine that still runs and its replacement would supersede each other forever | A superseded node exited with 1, and `Restart=on-failure` starts a new incarnation | Exit code 4, which the unit does not restart (`OperationsIT`) |
| 2 | `--output j` and `--encoding b` did not complete | The script offered the enum constants in upper case | Lower case |
| 3 | **With two of three zones down, `PuffinQuorumLost` stayed silent** and the dashboard's query gave 0, while `cluster health` said `NO_QUORUM` | The gauge counted voters in the cluster state, and the controller removes none without a majority | A voter does not count if this node cannot reach it (`NodeGaugesTest`). Only nodes with the latest state count, so that one isolated node does not raise the alert. A new rule covers all nodes being down |

After the fix, the alert fired with one node killed and one stopped, and not with one killed. An isolated node was not tried.

## The unmodified rules

A second run used Prometheus 2.42 with the real `for` durations, scraping every 5 s, and three nodes under 300 records/s. No
rule fired while the cluster was healthy, and all 20 dashboard queries returned series.

| Fault | Rule | Fired after |
|---|---|---|
| Every write of one node takes 50 ms longer | `PuffinAppendLatencyHigh`, `PuffinNodeSlow` | 274 s, 304 s |
| A write does not return | `PuffinDiskStalled` | 20 s |
| Ten flipped bits in a journal, a restart, and reads of 20 logs | `PuffinRecordsDamaged` | Within 56 s |
| A certificate that is valid for five days | `PuffinCertificateExpiring` | The reload and next scrape |
| One node is killed | `PuffinNodeDown`; `PuffinVotersMissing` | 64 s; **not within 150 s (bug 4)** |
| Two nodes, then all three | `PuffinQuorumLost`; `PuffinAllNodesDown` | 38 s; 34 s |
| One node starts alone | `PuffinNodeNotReady` | 134 s |

The latency rule fired before its five minutes had passed since the fault, so its condition had held since the run's
first minute. The cause was not examined.

**Bug 4: the loss of a whole zone raised no critical alert.** The gauge counted vacant zones, but the controller removes a dead
voter only if its zone has a substitute. The gauge now also counts voters whose node is marked down (`NodeGaugesTest`).
On a repeat the rule fired 126 s after the kill, and cleared 16 s after the restart.

The units passed `systemd-analyze verify` again, and five completions worked in zsh 5.9.

Not run: the units under systemd itself, so their sandbox settings are untested; the quorum rule with an isolated node; and
Grafana itself, for which no packaged build was available. The dashboard's import and layout are therefore untested.

## The documented scrape configuration

No Grafana package was available, so the dashboard has still not been imported. It was
read against Grafana's published rules instead: `$__rate_interval` is four scrape intervals at short time ranges, and a data source
assumes 15 s. The earlier runs had scraped every 5 s, which the manual's example did not. Two Prometheus 2.34 servers now scraped one idle
three-node cluster for 140 s, and got each query as Grafana would send it: a one-hour range, a 15 s step and `[1m]`.

| Configuration | Dashboard queries without any series | Series for `PuffinAppendLatencyHigh` |
|---|---|---|
| The manual's example, with Prometheus's default interval of 1 minute | 11 of 20 | 0 |
| `scrape_interval: 15s` | 0 | 42 |

**Bug 5: with the manual's configuration, every rate panel was empty and the latency alert could not fire.** A rate needs two samples in its
window. The example now sets the interval. The rule group sets its own too, because its shortest `for` is 15 s and the default evaluation is
once a minute.

**Bug 6: with all nodes down, the four status panels would keep showing a green 0.** They used range queries and show the last value. 40 s after all
nodes were killed, each range query still ended in 0, and each instant query was empty. The panels now use instant queries, and map a missing value to
a red "No data". How Grafana draws that is untested.
