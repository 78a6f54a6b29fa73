# Joins wait for a lost member once it has started

Topic: recovery. Date: 2027-01-10. Result: From feature level 6 on, a restore of ZooKeeper no longer hides the records of a member that has rejoined since; the price is one more case in which joins wait.

## Problem

R20 counted a lost member as having answered. That is right while its disk is empty, and wrong in a restored state whose lost member has since rejoined. A model found this during a [second reading](second-readings-0.4.md), by letting the faulty zones of `MembershipModel` change whenever health succeeds.

1. Node a1 starts on an empty disk and is marked lost. ZooKeeper and b1's disk are copied.
2. a1 rejoins. c1 is a source of that join, but fails before it learns the result, and c2 replaces it.
3. Health succeeds, because a node without partitions is only a warning. Three more records commit.
4. ZooKeeper and b1 are restored, and only b1 and c1 start. They join without a1, and an open settles at 3 instead of 6.

Only zone B has been faulty since health succeeded. The simulator reported `LINEARIZABLE_TAIL` in five of five seeds, and also with the code of 0.3.1. In the model, the flag of a replaced lost member allowed the same loss.

## Options

| Option | Assessment |
|---|---|
| Let health fail until every registered node has the latest state | Not built. Health would fail after each automatic replacement until an operator removes the dead node, and the same faults would still lose the records |
| Always wait for a lost member | Not built. `trust-disks` gives a node up by marking it lost, so nothing could end a wait |
| Exempt a lost member only beside a continuous witness | Not built. `trust-disks` is needed exactly when all sources have restarted |
| Exempt it unless it is its zone's target | Not built. The restored history could name another target, and so regain the exemption |
| **Each start ends the exemption, and only `trust-disks` grants it** | Chosen. It needs a fifth member state, `LOST_AND_RESTARTED` |

## Safety (R20, R21)

A node votes or witnesses only after a recorded start. That write now ends its exemption, both as a lost member and as a flagged entry, and raises the generation. So does the raise to level 6, at which all nodes have just answered.
A state that exempts a node therefore precedes every generation at which it can join. Its join needs the other zones' nodes of every quorum that includes it, and each of them stores that later generation before it answers.
After a restore to the exempting state, one of those that is not faulty refuses it (R23). After a restore to any later state, joins wait for the node itself. The change only adds awaited nodes, and a lost member still passes no state.

## Cost and remainder

- A node that fails between its start on a replaced disk and its rejoin is awaited like any restarted node, until a barrier excludes it. `trust-disks` ends that wait.
- **KI-342.** A given-up node that still reaches ZooKeeper restarts by itself, which renews the wait. A reviewer (a model) found that. Health now says to stop it first.
  Ending the exemption only when the controller reaches the node would avoid this, and was not built.
- **KI-341** remains for a state of level 5, because 0.3.1 cannot decode the new member state.
- **KI-343** predates this change. A replaced node whose disk was emptied or rolled back, and which starts only after health has succeeded, is a faulty zone again. With a rollback in a second zone and a restored ZooKeeper, the partition forks.
  An earlier form of the model found it in 1 of 60,000 seeds, and the model now excludes it. Its scenario fails in five of five seeds, here and with the code of 0.3.1. I see no rule on states that excludes it, because those disks look like a cluster of that time with one lost disk.

## Evidence

| Check | Result |
|---|---|
| The model with moving faults, 3 x 2 nodes, 40,000 seeds that start with such a rejoin | 67 violations without the rule, and none with it |
| Both setups of that model with the rule: 300,000 seeds each of 3 x 2 nodes, and 150,000 each of 3 x 3 | No violation |
| The scenario above, five seeds | The open waits, health names a1, and all six records survive |
| 3,000 random simulator seeds, and 1,500 with frequent disk faults, restores and outages, before the review's changes | No failure |

`SourceRule`, which excuses waits in the simulator, now excuses this one. The safety oracles treat both lost states alike, and still forbid that a lost member becomes a source.
The model's setup for flags now gives its node up while it is down, because a started node no longer gets a flag.
