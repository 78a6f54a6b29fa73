# Moves that followed transient delays

Topic: capacity. Date: 2027-01-10. Result: A delay must last, or be large, before a writer moves. A clean restart moves nothing, and placement settles at 75% occupancy.

## Problem

A stress test with real processes found that a clean restart of one node caused up to 50,000 moves of 40,000 logs, and that logs moved eight times a minute on nodes that were 75% full.
The simulator showed neither.

**Wrong guesses.** For the restart: that writers learned of it too late. They knew in time. For the full nodes: that the cost of space oscillated, because the retained bytes follow a move
one retention period later. A log line per poll showed that no move was started by it.

Both had one cause. A quorum wait of 4 ms in three ticks of 50 ms made a node slow, and the writer left it.

- **Restart.** The other voters spend CPU time on barriers while no voter is spare, so commits waited 12 to 75 ms for about half a second. The writer then counted two degraded zones,
  and the grace period of a restart covers one. All writers of the stopped node left it, and others moved to it when it returned, because it was idle.
- **Full nodes.** Commits waited 4 to 10 ms at times on every node, presumably for compaction. The writer remembered a node's delay only until its new node had been fast for a second, so it alternated.

The simulator's nodes need no time for a barrier or a compaction, so its waits were always 0. Charging 20 times the usual CPU cost on all nodes reproduced the restart in one seed of five, and 40 times in none:
equal costs delay both voters alike, and the wait is their difference. The scenarios now inject the delays that were measured, and failed in every seed.

## Decision

`MoveRules.justifiesMove` decides whether a delay counts at all.

| Delay | It counts |
|---|---|
| 250 ms or more | At once |
| 10 ms or more, without a spare voter, not within 20 s of a voter's restart | At once, but at most twice in a row; one such move is regained every 10 minutes |
| Any other | Once it has lasted 5 s, doubled for each recent move |

The doubling bounds the rate under any noise: in the long run, delays below 250 ms cause one move in 10 minutes.

Two smaller paths to a move at a restart were found by reading. A voter that had only missed one poll ended the grace period. And a node that had just returned appeared idle to the other
writers until its own had declared their loads, so balancing now pauses for 5 s after any restart.

| Option | Result |
|---|---|
| Ignore all delays during a restart | Not built. A second voter that stalls would stop appends for the whole restart |
| Raise the 4 ms limit | Not built. The restart's delays reach 75 ms, and a writer must leave a path that is 15 ms slower within 300 ms while a zone is down |
| Remember a node's delay for longer | Not built. A writer must be able to return when the delay has moved to the other node |

**Cost.** If two voters of a partition become slow by less than 250 ms while the third is healthy, a writer now stays for 5 s, not 0.15 s. So it does during a restart, and from its third move in a zone outage on.

## Results

In the simulator, with six writers of eight logs on two nodes per zone:

| Scenario | Moves of logs before | After |
|---|---|---|
| Six restarts, each with another voter 40 ms late for 1.5 s; five seeds | 184 to 208 | 0 |
| 60 s at 75%, each node 7 ms late in a fifth of the 300 ms periods; two seeds | 600 and 782 | 0 |

With real processes, six nodes and three clients in network namespaces of a busy 32-vCPU VM, one run each. The counts are meaningful there, and the latencies are not.

| Run | Moves of logs before | After |
|---|---|---|
| 3,000 logs; SIGTERM of two nodes in turn, each down for 4 s | 1,999 and 998 | 7 and 0; the 7 were the last of a move at the start |
| 600 logs at 75% with 90 s of retention; a zone is killed for 30 s, and observed for 105 s after its return | 23,819 | 0 |
| 40,002 logs; SIGTERM of two nodes in turn | 37,432 to 49,837 per restart in the stress test | 1,038 and 0; the 1,038 were the declining tail of the first balancing, which had begun before the stop |

A first run with 40,002 logs moved 6,495 during one restart, for another reason. The clients had missed the responses to their polls while they opened their logs, and had taken that for a zone outage.
That postponed their first balancing by 20 s, into the restart. An outage now needs a voter that has failed for longer than a stall.
