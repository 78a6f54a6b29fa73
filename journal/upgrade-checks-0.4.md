# Upgrade and compatibility checks of 0.4.0

Topic: verification. Date: 2027-01-10. Result: The data of all four releases opens, a rolling upgrade and its rollback leave a clean history, and the ledger of 0.3.1 runs unchanged; the archive's Python package and the upgrade guide needed fixes.

A tester (a model) who had written none of the product ran each check once, on a 32-core machine with a load average of 60 to 140.

## Upgrades

`bin/test-upgrades` passed all 17 cases on 046d6584, in 16 minutes.

| Test | Cases | Result |
|---|---|---|
| `StoppedClusterUpgradeIT` | 16 clusters that 0.1.0 (5cb4566e), 0.2.0 (9ff66016), 0.3.0 (d724e92b), 0.3.1 (c3f8b563) or a series of them wrote, stopped or killed during appends | The data is whole, before and after `raise-level` |
| `RollingUpgradeIT` | A cluster of c3f8b563 with TLS is upgraded under load, rolled back, upgraded again and raised to level 6 | No violation and no failed append. The clients of 0.3.1 work until the raise |

## A history under faults

An independent load generator and checker, which is not in this repository, ran on 8b86c4a1: six nodes with TLS, four client processes, and 180 s of kills, pauses and network faults.
It found no violation in 413,048 committed, 8,051 rejected and 18,845 unknown appends. A first attempt stopped in the set-up, because I had put its data on tmpfs, which `node format` refuses.

## The ledger of 0.3.1

The sources of `examples/ledger` at c3f8b563 compile unchanged and without a warning against the shaded client jar of 046d6584. They ran against a new cluster of that commit's archive, at level 6.
The only upgrade step was to set `PUFFIN_CLUSTER_ID`, which the loopback endpoints did not even require.

- The example of its README printed exactly the documented answers.
- Two processes made 3,000 payments across a planned handover, a fencing takeover and a kill, with snapshots and truncations. A repeated payment applied once, the fenced owner answered `ABSENT`, and both balances were right.
- The warehouse feed had each of the 3,002 payments once.

`LogRecord` has two new components, which breaks a record pattern. The ledger has none, and the changelog lacked that step.

## The Python package

The package index was not reachable, so the build ran without isolation, with conda-forge's setuptools and grpcio-tools 1.78.1 on Python 3.12. **Pip's own download of the build requirements is untested.**

| Check | Result |
|---|---|
| `pip install ./clients/python` in the unpacked archive | It works |
| A source distribution, and a wheel from it | Both build |
| That wheel on Python 3.11 with grpcio 1.83.1 and protobuf 7.35.1 | The manual's blocking example works |
| The manual's asyncio example | **It failed**, because it lacked `import puffinwal.aio`. The manual now has that line |
| A copy of `clients/python` in another directory | **It did not build**, because `gateway.proto` was a symbolic link out of that directory. Since 8b86c4a1 the archive has a regular file, and `bin/test-release` checks it. In a checkout it is still a link |

## The upgrade guide

Reading it beside the manual of 0.3.1 found gaps that no test covers, because the tests use `local start`:

- It switched a symbolic link `/opt/puffin`, but the installation steps of both releases created a directory there.
- The rollback omitted that 0.3.1 refuses the key `quotas`, and that `--bootstrap`, which may now stay in the flags, is unsafe under 0.3.1.
- The rolling upgrade omitted the cluster id, the new systemd units and alerts, and the verification of all files at the first start.

The guide now has these steps. They have not been run under systemd.
