# A preempted opener polls the concurrent open

Topic: protocol. Date: 2027-01-10. Result: Racing opens no longer time out with slow round trips, because a loser polls instead of sealing again.

## Problem

`RacingOpenFaultRunIT` failed at a load average above 200: four opens of the most contended log timed out in a stable period. `FaultRunIT` had
[failed in the same way](racing-opens.md#still-open-with-slow-round-trips) on two shared cores. In the simulator, opens time out if 16 clients with round trips
of 600 ms keep opening one log.

The first guess was that the random delay between epochs must grow with the round trip. A calculation refutes it. An open needs about three round trips
without a higher seal. Each loser sealed again after its delay, so 16 losers need a delay of about 48 round trips, and a timeout of 10 s has 16.
[Earlier measurements](racing-opens.md#options) of such delays agree. The cause is that a loser preempted an open that it could have seen to be in progress.

## Options

| Option | Result |
|---|---|
| A delay that grows with the measured round trip | Not built again, for the reason above |
| Fail as fenced at any higher promise | Not built. Every open could then fail for ever, and the progress check would not see it |
| **Poll the metadata log until the other open has finished** (chosen) | No timeout in 150 seeds of each of the three cases of `RacingOpenScenarioTest` |

After a refusal and the random delay, `OpenContention` sends status requests, one round trip after another. It seals again when the entry of the greatest promise
is committed, or when six polls in a row show the same promise, as after a crash of that opener. Counting polls needs no estimate of the round trip.
Each new opener still preempts once, so a takeover without contention is as fast as before, and does not wait for a crashed opener whose promise a quorum shows.

An opener used to yield to a winner after eight retries, which took over 5 s with slow round trips. It now yields once an eighth of its operation timeout has passed, and only to an
open that has committed at or above its own last epoch. Openers among which none wins still time out.

## Safety and cost

R9 is unchanged: status requests change no state, and every attempt has a greater epoch than the one before it. An opener that is preempted by one that then crashes waits six
round trips longer. The restarts at a computed epoch, after a restore or a change of history, no longer count as lost races and have no delay.

The real-process tests were not repeated under starvation.

## A regression

The period at first began with the open. An open that had waited for a quorum then failed as fenced at its first refusal, although the other open had long ended.
`LostGenerationScenarioTest` showed that in every seed. The period now begins at the first preemption.
