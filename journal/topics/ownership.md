# Ownership and handovers

| Entry | Date | Result | Status |
|---|---|---|---|
| [standby-wait-during-replay](../standby-wait-during-replay.md) | 2027-01-09 | A standby's waits fail only after its tail and its replay have ended | Holds |
| [ledger-stale-error](../ledger-stale-error.md) | 2027-01-09 | The ledger reports an out-of-order number only after it has verified its ownership | Holds |
| [ledger-request-encoding](../ledger-request-encoding.md) | 2027-01-10 | The ledger reads and prints only UTF-8 | Holds |
| [ledger-large-snapshot](../ledger-large-snapshot.md) | 2027-01-09 | Snapshots span records, and an unresolved payment is UNKNOWN, not ERROR | Holds |
| [blocking-release](../blocking-release.md) | 2027-01-09 | A takeover starts beside its release, which may block | Partly superseded by [skipped-releases](../skipped-releases.md) |
| [skipped-releases](../skipped-releases.md) | 2027-01-09 | An owner that answers after a failed release gets every further release | Holds |
| [handover-running-handler](../handover-running-handler.md) | 2027-01-09 | A handover fails only after its last handler call | Holds |
| [closed-standby-fences](../closed-standby-fences.md) | 2027-01-09 | Closing a standby aborts an open that has not started to fence | Holds |
| [handover-remaining-turns](../handover-remaining-turns.md) | 2027-01-09 | A release's failure or timeout itself starts the remaining turns | Holds |
| [release-holds-open-permit](../release-holds-open-permit.md) | 2027-01-09 | An open that waits for a release holds no permit | Holds |
| [scope-leaks-permits](../scope-leaks-permits.md) | 2027-01-09 | Ending a scope releases the resources of its descendants | Holds |
| [one-release-queue](../one-release-queue.md) | 2027-01-10 | One count bounds all calls of `releaseLog`, which removes the extra permit and its two bugs | Holds |
| [owner-groups](../owner-groups.md) | 2027-01-10 | A library on ordinary logs assigns hash slots with fencing tokens, and measures silence in a member's own committed heartbeats | Holds |
| [owner-group-measurements](../owner-group-measurements.md) | 2027-01-10 | A lost zone's logs serve after 1.3-1.6 s and a fresh JVM takes over in 0.3-0.5 s; the deploy's pause and the others' p99 are not shown to meet their targets | Holds |
| [direct-handover](../direct-handover.md) | 2027-01-10 | The successor opens a log when it reads the owner's report | Holds |
| [grace-after-reconnection](../grace-after-reconnection.md) | 2027-01-10 | One was the grace after an outage, which now ends for a member that has reconnected. The other was the restart of a whole group, which stays at about 5 s | Holds |
| [standby-pacing](../standby-pacing.md) | 2027-01-10 | A member reads 16 MiB/s for new standbys, and standbys stay the default | Holds |
| [abandoned-stages-on-loop](../abandoned-stages-on-loop.md) | 2027-01-10 | They run on threads of their own | Holds |
| [blocked-store-stops-logs](../blocked-store-stops-logs.md) | 2027-01-10 | The store has its own threads | Holds |
| [callback-boundary](../callback-boundary.md) | 2027-01-10 | An application call affects only its own log, and nothing continues after its worker has ended | Holds |
| [checked-handler-exception](../checked-handler-exception.md) | 2027-01-10 | Whatever a handler throws fails only its request | Holds |
| [election-at-replica-limit](../election-at-replica-limit.md) | 2027-01-10 | Fixed. Nodes admit the logs under `_groups/` beyond the limit of takeovers | Holds |
| [empty-slots-block-handover](../empty-slots-block-handover.md) | 2027-01-10 | The coordinator moves an empty slot without a report | Holds |
| [failover-loads-starve-requests](../failover-loads-starve-requests.md) | 2027-01-10 | A member loads states on at most half of its threads | Holds |
| [group-fix-regressions](../group-fix-regressions.md) | 2027-01-10 | A rate quota, a timed-out read and an application's executor no longer trigger limits that were meant for other cases | Holds |
| [group-never-truncates-at-quota](../group-never-truncates-at-quota.md) | 2027-01-10 | Fixed. A refusal makes the logs of its member take snapshots | Holds |
| [group-restarts-exhaust-replica-limit](../group-restarts-exhaust-replica-limit.md) | 2027-01-10 | Fixed. A snapshot is due at four closed segments, and nodes admit it at the limit | Holds |
| [hung-callbacks-exhaust-threads](../hung-callbacks-exhaust-threads.md) | 2027-01-10 | Blocked threads are replaced, and limited per log | Holds |
| [incomplete-handler-futures](../incomplete-handler-futures.md) | 2027-01-10 | Above half of the limit, such requests expire | Holds |
| [interrupted-save-blocks-snapshots](../interrupted-save-blocks-snapshots.md) | 2027-01-10 | Fixed. A limit for snapshot logs applies to each save, and an equal save is continued | Holds |
| [larger-records-delay-snapshot](../larger-records-delay-snapshot.md) | 2027-01-10 | Fixed. The owner counts the bytes since its last snapshot | Holds |
| [late-callback-unserved-log](../late-callback-unserved-log.md) | 2027-01-10 | No task continues after its worker has ended | Holds |
| [refused-saves-hold-permits](../refused-saves-hold-permits.md) | 2027-01-10 | Fixed. A save that is refused for 3 s fails and closes its writer | Holds |
| [replaced-process-keeps-name](../replaced-process-keeps-name.md) | 2027-01-10 | Heartbeats order the processes with one name | Holds |
| [replay-page-exceeds-timeout](../replay-page-exceeds-timeout.md) | 2027-01-10 | Each record counts as progress | Holds |
| [slow-coordinator-never-evicts](../slow-coordinator-never-evicts.md) | 2027-01-10 | The threshold for an outage grows with the member's own round trip | Holds |
| [slow-load-aborts-takeover](../slow-load-aborts-takeover.md) | 2027-01-10 | The read timeout starts with each read | Holds |
| [snapshot-error-stops-log](../snapshot-error-stops-log.md) | 2027-01-10 | Whatever `writeSnapshot` throws, the state is kept. After a timeout, the member serves before it tries again | Holds |
| [snapshot-log-entries](../snapshot-log-entries.md) | 2027-01-10 | This is KI-437 without any failover, and is open | Holds |
| [snapshot-position-regressions](../snapshot-position-regressions.md) | 2027-01-10 | Both flaws come from staying readable for 0.4.0, and are open as KI-438 until feature level 7 | Holds |
| [snapshot-positions](../snapshot-positions.md) | 2027-01-10 | A state names the open that wrote its last record, the next owner compares that with its entry, and an owner truncates only after the store has kept its snapshot | Holds |
| [snapshot-triggers](../snapshot-triggers.md) | 2027-01-10 | A snapshot is also due at four closed segments, at a refusal and after ten minutes, and nodes keep reserves for it that end before those for heartbeats | Holds |
| [snapshots-of-future-dated-logs](../snapshots-of-future-dated-logs.md) | 2027-01-10 | Partly open (KI-436). The snapshot keeps the present time, because both alternatives are worse | Holds |
| [standby-overtaken-by-truncation](../standby-overtaken-by-truncation.md) | 2027-01-10 | It stays open as KI-450. Handovers and failovers complete, and each costs one load | Holds |
| [coalesced-pushes](../coalesced-pushes.md) | 2027-01-10 | In one quiet pair of runs, a group's median fell from 7.0 to 4.5 ms, and a member's CPU time from 48.5 to 39.1 us per record | Holds |
| [member-cpu](../member-cpu.md) | 2027-01-10 | The group's loop takes half the CPU time, and a queued callback of the client a third. The callback threads gained little, and the flush interval stays | Holds |
| [zone-failover-time](../zone-failover-time.md) | 2027-01-10 | A heartbeat in flight delayed the last eviction by up to 0.6 s, and the opens take most of the rest. New standbys now wait for the takeovers, and a rebalancing reads at a limited rate. The target of 2 s at full size is not shown | Holds |
