# Slow takeovers and slow recovery under CPU overload

Topic: capacity. Date: 2027-01-10. Result: The takeovers of 6 to 11 s return only when other processes take the nodes' cores. The backlog needs 20 to 39 s to drain, where 20 s is the floor. Nothing was changed.

## Problem

At four times the CPU's capacity, [two earlier runs](even-overload.md#result) had takeovers of 6.5 and 11.1 s, and no normal latency 30 and 45 s after the overload. They ran on a busy machine, so the cause was open.

## The floor

The generator sheds a record after 10 s, so the overload leaves about 10 s of the capacity as a backlog. The later load takes half of the capacity, so the backlog needs 20 s.

## Measurements

`bench/run-scenario overload`, with six nodes on two cores of a shared 32-core machine. The later runs also sampled the nodes' CPU time each second. No run was on an idle machine.

| Nodes' share of their cores | Goodput | Slowest takeover | Normal latency after | Marked down |
|---|---|---|---|---|
| Not sampled | 124% | 0.5 s | 20 s | 0 |
| Not sampled | 86% | 1.0 s | 36 s | 0 |
| Not sampled | 104% | 0.7 s | 27 s | 0 |
| 96% or more | 106% | 0.9 s | 29 s | 0 |
| 97% or more | 93% | 0.7 s | 39 s | 0 |
| 85% or more; the machine's load average reached 270 | 106% | 1.5 s | Over 40 s | 1 |
| Not sampled; the load average reached 105, and the generator was up to 1.3 s late | 93% | 9.8 s | Over 45 s | 0 |
| 32% for 15 s, beside twelve busy loops | 73% | 7.0 s | 37 s | 1 |

The run with 9.8 s stayed at a sixth of the capacity until its end, which looked like a collapse that sustains itself. The last run tested that. Its goodput fell to the same level beside the busy loops, and was 150% two seconds after their end.
So the slow runs probably had an overload of twelve times rather than four. Other changes since the earlier runs may have helped too; the earlier commit was not run again.

## Open

- The last 10 to 25 s of the backlog drain at only 55% to 65% of the capacity. All six nodes stay busy, even at half of the capacity, so a node with a backlog gets only its sixth of the two cores.
  If the remaining backlog is on few nodes, that explains it, and a core per node would remove it. This was not verified.
- Goodput falls to 24% to 65% for a few seconds, about 6 s into each overload. The nodes have only 512 MiB, so appends probably wait for compaction there.
- A healthy node was marked down in two runs in which the nodes lacked their cores.
