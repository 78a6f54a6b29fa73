# Two slow moves of a consumer group

Topic: ownership. Date: 2027-01-10. Result: One was the grace after an outage, which now ends for a member that has reconnected. The other was the restart of a whole group, which stays at about 5 s.

## Problem

In a run with stacked faults on real processes, a consumer group twice moved an instance's slots only after 4.2 and 4.9 s, against a target of 3 s. Ten targeted attempts had not reproduced that.
They had combined the instance's failure with a zone's loss and with pauses of one zone, which never stop the heartbeats. The run's list of faults and the coordinators' logs showed what they had omitted.

## 4.2 s: a failure soon after an outage

The cluster had lacked a majority for 12 s, until 12 s before the instance was cut off, and faulty links had followed. After such a stall, a member counts no silence for up to 10 s, so that the others can reconnect.
That grace also covered members whose heartbeats had long resumed. In the simulator, an instance that was killed 4 s after an outage of 12 s kept its slots for 6.8 and 7.0 s. That the real run had the same cause is an inference from its times.

| Option | Assessment |
|---|---|
| A shorter grace | Evicts members whose reconnection is slow |
| Any record ends a member's grace | [Failed before](owner-groups.md#what-failed): a heartbeat from before the outage can arrive late |
| **Its log has grown in five heartbeat intervals since the stall** | Chosen. A member has few pending heartbeats, and they arrive together. A further stall restarts the count |

Only liveness changes, because fencing makes any eviction safe. `graceAfterAnOutageDoesNotCoverAnInstanceThatHasReconnected` fails without the change.

## 4.9 s: no live member

All three instances had been killed 14 s earlier, and their replacements were still starting on a loaded machine when one of them was killed again. The checker charged the old slots to that second kill.
The two others had just lost an election, either to it or to each other. Neither was in the table, so each waited for the failure timeout and for the three ranked candidates, 2.2 to 3.4 s in all. The winner then needed a further 1 s to evict the dead members.

`newMembersContinueAGroupWhoseMembersHaveAllDied` has this case. Saving the last second would need every joining member to follow every heartbeat, which a group of 1,000 cannot afford. The manual now states the time.
