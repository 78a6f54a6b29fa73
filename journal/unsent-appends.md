# An unsent append has an unknown outcome too

Topic: client. Date: 2027-01-10. Result: An accepted append is rejected only with a proof from the log, so no copy of a process rejects what another commits.

## Problem

A writer rejected the appends that it had never sent, when it was closed, refused, or fenced with nothing in flight. That proof is local, and a memory snapshot copies the
append. [restored-writers](restored-writers.md) had noted the case without a test. In `RestoredWriterTest`, an append waits for a roll when the snapshot is taken. One copy closes and reports
`AppendRejectedException`, and the other commits the record. An application that resubmits a rejected payment then pays twice.

## Options

| Option | Restored copy closes after its connections failed | It closes at once, on silent connections | The original closes, or is fenced |
|---|---|---|---|
| Unknown only for appends that preceded a loss of all connections or a suspension | Right | Wrong | Wrong |
| Reject only after an old connection has answered a ping that followed the close | Right | Right, but a close must wait for the network | Wrong |
| **Reject only through R13 or R29** | Right | Right | Right |

The first was the reviewer's (a model's) proposal. Writing the test showed that the closing copy need not have seen anything, and that the original never sees the snapshot at all. The first two were not built.

## Decision

Every pending append of a stopped writer is unknown, unless the log has shown it absent. A fenced writer resolves its appends even if none was sent. This deletes a special case: the
boundary between sent and unsent appends in `failAppends`, and `markAllSent`, which moved it after a clone was detected.

**Safety (R12).** The change only replaces rejections by unknown outcomes, or by the result of R13 and R29. `resolveAppend` answers for an unsent sequence as for any other.

**Cost.** Nothing on the append path. An application cannot tell which of its pending appends were sent, so it had to handle an unknown outcome at every close already; it now resolves more of them.
A fenced writer with only unsent appends needs one query before it rejects them.

**Tests.** `closeDoesNotRejectAnUnsentAppendThatTheOtherCopyCommits` and `fencedOriginalDoesNotRejectAnUnsentAppendThatTheRestoredCopyCommits` fail without the change.
