# A standby that seemed to end before the settled end

Topic: verification. Date: 2027-01-10. Result: The recorder's false alarm is reproduced on real processes and fixed; the client ended a takeover early only after a false statement to `trust-disks`, which is fixed too.

## Problem

`RollingUpgradeIT` failed once, at a load average above 100, with `A standby did not end at the settled end: nextSequence=3191 settledEnd=3277`. Its history was not kept.
If the client had done that, an application would have appended on a state that lacks 86 records. A model investigated it.

## What is proven

**The recorder could report this falsely.** An interrupt or a timeout ended its wait and closed its `RecordedRead`, which then ignored pages. The takeover continued, and its callback compared the stale count with the settled end.
`RecordedLogTest` produces the message with both triggers on the old recorder.

**The test could reach that.** Its two recorders with `--duration 5s` interrupt their workers at the end, and close the client only after all workers have returned. A takeover that completes in between raises the alarm.
Both are of the current release. The recorder of 0.3.1 is killed and never interrupted, so it could do so only after waiting 180 s for a takeover that then succeeds.

**It happens on real processes.** A 0.3.1 cluster with TLS, four recorders and eight busy loops shared four cores for 13 minutes, on a machine with a load average of up to 120. One node was killed about every 90 s.
The recorders had the old comparison, 8 or 16 writers, short ownerships and mostly standby takeovers. A second counter in the page handler recorded what the client had delivered.

| Recorder | Processes | Takeovers | Completed after the interrupt | Alarms | The client ended early |
|---|---|---|---|---|---|
| 0.3.1, interrupted after 5 s | 33 | 204 | 5 | 2 | 0 |
| Current, interrupted after 5 s | 31 | 78 | 5 | 3 | 0 |
| 0.3.1, paused every 4 s and then killed | 7 | 3,255 | 0 | 0 | 0 |
| Current, paused every 4 s and then killed | 7 | 2,404 | 0 | 0 | 0 |

The alarms were 21, 39, 66, 86 and 153 records short, and the history had no other violation.
A second run of 7 minutes on three cores used a current cluster and the fixed recorder. It had no violation in 4,904 takeovers, 2,536 of them with a callback executor.

## What is not proven

That the one failure had this cause, because its history is gone. It has the form of the five reproduced alarms, and no other path was found.

## The client, by reading

`Standby`, `PageSubscriber` and `WriterFutures` are the same in both releases. A takeover succeeds only if the sequence after the handler's last return equals the settled end, or if the replay's end completes normally.

- The tail's end completes only after its last handler call, so the replay starts at the right sequence. A close or a handler's exception is stored under the same lock, and a later stop without a cause does not erase it.
- The replay is stopped without a cause only after the takeover's result, or if no takeover has started. Otherwise only `onComplete` ends it normally.
- A callback executor passes `onComplete` through the same queue as the pages. Closing the client fails a stream, and never completes it.
- `RecordStream` completes early in one case: a query returns an exact end below the requested one. For a writer's replay, the log has then lost committed records.

**That last case was a bug,** which 0.3.1 has too by reading. It needs a false statement to `trust-disks`, so it cannot explain the failed test. In `ReadersAfterLossTest`, a takeover with the settled end 2 succeeded after one record, and a writer's own replay completed likewise.
Such a replay now fails with `ClosedException`. The check is in the stream and not in `Standby`, because owner groups and applications call `LogWriter.replayRecords` too.

## The recorder

| Option | Assessment |
|---|---|
| Skip the comparison for an abandoned read | The first fix. It also hides a takeover that really ends early, which two cases of `RecordedLogTest` show |
| **Count the delivered records outside the read** | Chosen. Every successful takeover is compared |

The released recorder cannot change. `RollingUpgradeIT` gives it an operation timeout of 201 s, so its wait outlasts the test's limit of 600 s. Its comparison still runs for every takeover, and a timeout was never a violation in that test.

A failed test of `CommandClusterFixture` now keeps its directory, and `RollingUpgradeIT` prints the history's path beside the offending entries. The fault runs and `ZoneOutageIT` already kept their histories and printed those entries.
