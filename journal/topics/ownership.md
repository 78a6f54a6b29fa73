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
