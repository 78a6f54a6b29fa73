# A failed open fenced a later writer

2027-01-09. Found by the simulator; see [simulator-bugs](simulator-bugs.md#a-failed-open-that-fenced-a-later-writer).

## How it showed

An open at epoch 18 reached one node and failed. The next open got epoch 17 from the other two, and that node's refusal of an entry then fenced its writer.

## Cause

One refusal from the metadata log stopped a writer, although a quorum would have accepted the request.

## Fix

An owner's entry, reservation or lease renewal now succeeds with any quorum. A refusal fences it only if the other responsive voters are no quorum, or have not answered within 1 s.
Safety never depended on the first refusal: a successor needs a quorum of promises, which meets every quorum of the owner. Repair copies the committed entry to the refusing node (R7). An opener still retries above every promise that it meets.

The simulator's progress check is as strict again as before that seed.

## What remains

With one zone silent and another refusing, the writer sees the same as if an opener had won both and then crashed. It can never commit again in that case, so waiting would violate PROGRESS, and a higher epoch of its own could fence a real successor.
It is therefore fenced, and `failedOpenAtAMinorityFencesNoLaterWriter` stays an expected failure.

`crashedOpenAtAMajorityFencesTheWriterWhileAZoneIsSilent` scripts that other run. The writer has three choices in both:

- **Wait.** Tried on 2027-01-10: only a quorum of refusals fenced it. The expected failure passed, but in the other run the writer stayed unfenced in all five seeds, although it could never commit its entry. Discarded.
- **Count the refusing voter.** In the other run the opener may only be paused. It then settles the tail, and later appends of the earlier epoch violate P3.
- **Seal above the promise.** Epochs are the application's fencing tokens, and a metadata log has no ballot between two of them. The holder of a lower token would fence the only open, whose token is higher, and use up the next one.

Nor can the writer's own open avoid the state: PROGRESS requires it to succeed while the promising zone is unreachable.

## A node's recovery at such a promise

`TailCompleter` still starts a recovery (R25) after one refusal, and its comment said that this fences no one. That is no longer true, but the behavior is right.

- The recovery waits at least 2 s, and any change of the replica cancels it. If a quorum without the refusing node answers the relay, the tail commits, and the owner continues.
- Otherwise a quorum promises the failed open's epoch, as if that open's own seal had arrived late. R2-R5 make that safe at any time. The owner is fenced at its next entry, and the next open succeeds.
- Waiting for a quorum of refusals instead would leave the tail unreadable while a zone is down.

So the only effect is the remaining case above, here with a voter that is silent towards its peer. `relayThatAMinorityRefusesFencesNoWriter` and `recoveryAtThePromiseOfAMinorityLosesNoRecordAndStallsNoLog` show both outcomes. Only the comment changed.

## Test

`RacingOpenScenarioTest.promiseOfAMinorityFencesNoWriterThatTheOtherVotersAnswer`.

## Cost

A writer that is really fenced may wait for a third answer, at most 1 s. Until the next open, such a log's entries need both other zones.
