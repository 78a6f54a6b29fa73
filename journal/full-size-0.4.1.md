# Where the time goes at full size (0.4.1)

Topic: measurements. Date: 2027-01-11. Result: Beside a saturated node, the p99 through a zone's loss is 56 ms instead of 791 ms, and the median is 3.3 to 3.8 ms instead of 5.8. The p99 of 15 ms holds only without a fault.

**Question.** Do writers leave a saturated voter at the customer's full load, which of two placements does so better, and what do the cheaper pushes and loops gain in the median?
One machine cannot carry 1.2 million records/s, and its `saturated-node` scenario has neither the hosts' pauses nor the cost of their packets.

## Method

The machines and the command are those of [the runs of 0.4.0](full-size-0.4.md): 36 nodes, 102 writers, and zone a paused from second 30 to 50. Each row is one run.

**These hosts were much quieter.** They withheld a mean of 0.01 cores from a node, and at most 0.12, against 0.3 to 0.4 then. No writer lost a core, so there is no separate figure for starved writers.
Release 0.4.0 had no 15 s here, so the rows of that day are no baseline. It ran again on these machines, and the hard case was injected:

- *Starved:* `--fault starve:b3@30+20` pauses one node for a third of the time.
- *Saturated:* the machines' network limits node c7 to 500 Mbit/s, about 60% of its load, from second 35 to 51.

## First set of machines

The build is da62b537. Each cell has the median, the worst 10 s p99, and the probe's, in ms. No run had a violation or a failed append.

| Run | Build | Before the loss | Zone a paused | After its return | Last log serves, s | Failed operations |
|---|---|---|---|---|---|---|
| Standbys | 0.4.1 | 3.3; 8.3 (5.3) | 4.1; **27.5** (11) | 3.7; **35** (7.3) | 1.7 | 0 |
| Standbys, starved (1) | 0.4.0 | 5.7; 15 (8.9) | 7.0; 46 (14) | 8.1; 71 (13) | 2.1 | 13 |
| | 0.4.1 | 3.3; 8.0 (5.2) | 4.3; **64** (13) | 4.1; **45** (7.5) | 1.5 | 0 |
| Standbys, starved and saturated | 0.4.0 | 5.9; 11 (9.3) | 7.3; 791 (63) | 7.8; 51 (15) | 2.5 | 11 |
| | 0.4.1 | 3.5; 8.7 (5.8) | 5.1; **58** (20) | 4.7; **76** (9.4) | 2.0 | 0 |
| | [Shares](placement-shares.md) | 3.5; 7.5 (5.6) | 5.4; 774 (110) | 4.8; 50 (9.4) | 1.9 | 0 |
| Replay | 0.4.1 | 3.8; 7.4 (6.4) | 5.1; 51 (64) | 4.1; 14 (7.0) | 8.8 for the longest replay | 0 |
| Bare TCP | | 1.6; 2.8 (5.1) | 1.7; 3.9 (5.7) | 1.6; 2.6 (4.5) | | |

(1) The link's limit was meant for the outage, but applied from second 13 to 31. Writers left that node without a visible p99.

The probe shares the machines and links with the product, so the product's own traffic raises it: a saturated link with writers on it, and the replay's reads. The replay meets "twice the probe" only for that reason. Bare TCP's 3.9 ms is the real limit.
In the starved pair, 0.4.1 was **worse** during the loss, by one second of 212 ms against 133.

Two further runs were lost to the harness: a profiler's option broke three writers' start, and one writer read the cluster id of the preceding run.

| CPU time per record with standbys, us | 0.4.0 | 0.4.1 | Target | Bare TCP |
|---|---|---|---|---|
| A member's library | 57-59 | 35-38 | 35 | |
| All nodes | 31 | **36-37** | 25 | 5.7 |

The nodes' figure rose. One thread touches the larger memory tier for the first time, which takes 0.37 cores, or 11 us per record, before the loss and ends after it.

## Phases and machines

Three values are for the median machine, the 90th percentile and the last, during the loss.

| | Standbys | Starved and saturated | Replay | Limit |
|---|---|---|---|---|
| A writer's worst 10 s p99, ms | 24, 85, 172 | 45, 165, 270 | 38, 123, 362 | Bare TCP: 3.5 in the median, 136 for the last |
| At the p99: network, ms | 19, 41, 48 | 23, 75, 143 | 15, 79, 244 | |
| Node's queue | 1.3, 3.1, 5.0 | 2.1, 6.2, 14 | 1.4, 2.9, 5.2 | |
| Disk | 2.4, 5.9, 8.8 | 4.2, 12, 16 | 2.7, 6.0, 8.6 | |
| Wait for the log's 64 slots | 0, 0, 91 | 0, 23, 132 | 0, 0, 90 | |
| Node: append loop running | 65%, 77%, 81% | 68%, 81%, 83% | 64%, 71%, 77% | |
| Its disk busy | 34%, 39%, 40% | 32%, 38%, 41% | 38%, 40%, 42% | |
| Cores of the process; of the machine (medians of 8) | 1.2; 2.7 | 1.3; 3.0 | 1.6; 3.3 | |
| Writer: the same (medians of 4) | 0.65; 1.2 | 0.73; 1.3 | 0.54; 1.3 | |
| New logs are writable, s | | | 0.39, 0.48, 0.58 | 0.01: four round trips |

**The machines wait for the network, in a few seconds.** With standbys, the p99 of most seconds of the outage is 12 to 19 ms, but it is 70 ms in the second of the takeovers, and 87 ms in that of the return. One such second sets a window's p99.
It is back at 13 ms one second after the return. The writers leave the saturated node within two seconds, whose p99 is 140 ms. No writer moved in the 30 s before the loss.

## Second set of machines

**Question.** Do the [limits on a failover's bursts](bursts-at-full-size.md) and the placement's corrections remove the slow seconds? The build is c4a8c935. The hosts withheld a mean of 0.02 cores from a node, and at most 0.3.

| Run | Before the loss | Zone a paused | After its return | Last log serves, s | Failed operations | us per record: nodes; library |
|---|---|---|---|---|---|---|
| Standbys | 3.8; 9.8 (7.2) | 5.0; **31** (15) | 4.7; **22** (9.0) | 1.8 | 0 | 39; 41 |
| Standbys, starved and saturated | 3.8; 9.2 (6.6) | 5.2; **56** (42) | 5.4; **21** (9.1) | 2.2 | 1 | 38; 41 |
| Replay | 3.4; 7.8 (6.2) | 4.6; **43** (31) | 3.8; 15.1 (7.2) | Writable after 1.0; longest replay 5.9 | 0 | 37; 28 |
| Bare TCP | 1.3; 2.8 (5.3) | 1.4; 3.5 (5.9) | 1.3; 2.6 (4.9) | | | 5.6 |

No run had a violation or a failed append. The failed operation was a snapshot of a resumed member whose successor had fenced its snapshot log.

- The return's second fell from 87-322 ms to 37-41, and the takeovers' from 70-219 ms to 46-125. The worst window of a plain outage did **not** improve, because single paths now set it.
- The writers left the saturated node within one second, whose p99 was 317 ms.
- The library's CPU time rose from 35-38 to 41 us with standbys. Whether the changes or the machines cause that is unknown; the replay's rose by 4%, and the load generator's by 7 to 17%.
- During the loss, the median, 90th-percentile and last writer with standbys had a worst p99 of 28, 54 and 109 ms, and the nodes' loops ran 71%, 79% and 82% of the time.

## Targets

| Target | Result | What stands in the way |
|---|---|---|
| p99 of 15 ms or twice the probe before the loss | Met: 7 to 10 ms | |
| The same during it | Missed: 28 to 64 ms. Three of seven runs are within twice the probe, but only because the product had raised the probe | The second of the takeovers, and episodes of 200 ms on single connections, which no spare copy masks while a zone is down. A second voter per zone would double the nodes' ingress |
| The same after the return | Replay: 14 and 15.1 ms. Standbys: missed, at 21 to 22 ms in the second set | The return's own second, of about 40 ms |
| No failures | No append; one operation in seven runs | |
| Normal within 5 s of the return | Met: 1 s | |
| Median of twice bare TCP's | Below the 4.4 ms that was set, but bare TCP had 1.3 to 1.6 ms here, so the ratio is 2.1 to 2.9 | A flush wait of about 1 ms and the disk's commit; a shorter wait costs loop time |
| 25 us per record in the nodes | Missed: 36 to 39, and about 30 once the memory tier is full | The loop takes 20 us for 6,600 frames and 8,000 socket writes per second. The [roofline](node-loop-at-full-size.md) is 12 |
| 35 us in a member | 35 to 41 | Wake-ups of the writer loop and the callback threads |
| The last log serves in 2 s | 1.5 to 1.8 s; 2.0 and 2.2 beside a saturated node | |

## One machine

`bench/run-scenario customer-zone-loss --node-capacity 2GiB` ran alternately. The host withheld 90 to 133 s of CPU time in every run, so the 10 to 12 ms of a quiet host were not checked.
The worst 10 s p99 was 27.9, 24.1 and 20.0 ms for 0.4.0, and 15.2, 19.7 and 22.5 ms for 5b56c6b4.

`bench/run-scenario saturated-node` ran alternately too, mostly on a quiet host. The worst 10 s p99 was 7.5 s, 11 s and infinite with the placement of 0.4.0 (75857aba), with 0, 13,872 and 17,117 failed appends.
With 902b91e7 it was 74, 102 and 158 ms, and no append failed. The second in which the link was limited had 266 to 602 ms. The rest of the outage stayed at 26 to 50 ms apart from two seconds, as it was before the limit.

The first version of `saturated-node` had 15 nodes and 18 writers. Its worst 10 s p99 was 6.4 to 8.2 s with the placement of 0.4.0. The prototype of [the first analysis](saturated-voter.md) had 9.4 s or more, and failed appends in all three runs, two of them on a busy host.
