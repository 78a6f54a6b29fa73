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

Not run: the units under systemd itself, so their sandbox settings are untested; Grafana itself, of which neither Debian nor
conda-forge offered a build; and the rules for a slow node, a stalled disk, damaged records, an unready node and an expiring
certificate, which only evaluate without error.
