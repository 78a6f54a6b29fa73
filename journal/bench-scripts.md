# One entry point and one list of faults for the benchmark scripts

2027-01-08

## Problem

`bench/` had ten `run-*` scripts. Five of them started a local cluster in their own way, and only some could measure another checkout.
`run-healing` injected its faults with code of its own, so no load scenario could use them, and none of its measurements could use a
`--fault`. CI neither linted nor ran any script.

## Decision

`run-scenario` runs everything on one machine, `run-machine` one role on several, and `run-local` remains the step below
`run-scenario`, because `--home` calls that of the other checkout.

The recovery scenarios became lists of faults. That took two kinds (`starve`, `replace`), three targets (`busiest-a`, `controller`,
`zookeeper-a`) and faults without an end. Their timing is behind `--measure-recovery`, because it polls the nodes' metrics every 20 ms,
which would disturb a latency measurement. `--zone-b-cores` is gone, since `run-machine` gives a zone real machines. The count of moved
partitions is gone too; `--result-directory` keeps the nodes' logs, which have it.

`FaultKind` names a fault by action and target, and the scripts now use the same actions where both have them: `kill`, `stop` and `pause`.
The two implementations stay separate. The fault runner damages disks and cuts links through its proxy to check answers, and the scripts
slow things down without a proxy to measure latency. Moving either into the other would have changed documented names.

## The infinite maximum

Five of six fault runs in [figures-0.3](figures-0.3.md) had an infinite maximum append latency and no failed append. A record that a planned
takeover cut off got infinite latency but counted in `fencedCount`, which the scripts did not print. Their workload has 20 takeovers per
second, half of them abrupt. `LoadProcessTest.measuresFencedRecordUntilItsFailure` reproduced the symptom. The results of those five runs
were not kept, so the cause is inferred for them.

Leaving such records out would hide a stall that ends in a takeover, so their latency now runs until the writer learns of it. A record of a
released log that never gets an outcome used to count as fenced too, and now counts as timed out. Infinite append latency therefore always
means a failed record. The tail latency of moved logs is not comparable with earlier figures that were infinite.

## The brief runs in CI

`bin/test-bench` checks exit codes and output. Its first version expected an open within the one second of a run, and failed on two busy
cores. A random base port above 16,384 was in use in four of ten runs on a machine that assigns those ports to outgoing connections, so the default is now below that.
