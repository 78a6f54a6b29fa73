# A planned move without the coordinator

Topic: ownership. Date: 2027-01-10. Result: The successor opens a log when it reads the owner's report.

## Problem

After the [pacing of standbys](standby-pacing.md), a deploy on that entry's VM still paused a log for 58 ms at the p99, against a target of 50 ms. Timestamps at each step of 4,021 moves gave this profile, in ms.

| Step | p50 | p99 | Mean of the slowest 3% of moves |
|---|---|---|---|
| The owner drains | 0.1 | 4.1 | 1.4 |
| Its report reaches the coordinator | 7.6 | 19 | 24 |
| The assignment reaches the successor | 7.1 | 17 | 13 |
| The open | 12.1 | 26 | 23 |
| The replay and `startServing` | 0.1 | 0.7 | 0.3 |

The coordinator's two steps were half of the pause, and more of the slow ones. Its loop also runs the plans, which took 12 ms at the p99, and a deploy replaces the coordinator too.

## Options

| Option | Assessment |
|---|---|
| Plans on another thread | Not built. It removes neither an append nor an election |
| The successor opens when the release is ordered | Not built. Its seal would race with the accepted requests, which a deploy must not interrupt |
| **The successor follows the owner's heartbeats** | Chosen. It needs no new message. If it misses the report, the table still arrives |

The successor acts as if the table already had the next assignment, and so uses the next token. `findOwner` names it from the order of the release on. Routers would otherwise still wait for the coordinator, and only the benchmark, which routes by itself, would gain.

**No token is used twice.** The successor acts only if a committed table has both the release and its own id at that token. A release then ends either with that successor, or without an owner, which uses the token up.
I first added a rule to skip the token, and removed it when I found that. The consumer groups' oracle checks that each token is used once.

A coordinator that stops between a commit and its notification leaves a member's table behind, until that member queries the silent log after 0.4 s. My first test met this case. The report alone does not suffice there, because it does not name the successor.

## Result

The same deploy, in ms. The first row is one run.

| | Pause, p50 | p99 | Maximum | The others' worst 10 s p99 |
|---|---|---|---|---|
| Through the coordinator | 29 | 58 | 227 | 12.1 |
| On the owner's report | 22, 22, 27 | 43, 40, 52 | 69, 81, 98 | 13.4, 12.0, 15.5 |

The medians meet both targets, and the third run misses both. It was slower throughout, with a median append of 5.4 ms against 4.6. What remains at the median is the report, 8 ms, and the open, 13 ms.
The floor is one append with its push and the open's three round trips, about 4.5 times the 1.5 ms between zones plus the journal writes. On this VM, whose 32 cores are two thirds busy, each of those takes as long as an append.
