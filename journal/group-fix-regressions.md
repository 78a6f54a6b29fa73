# Regressions of the fixes for owner groups

Topic: ownership. Date: 2027-01-10. Result: A rate quota, a timed-out read and an application's executor no longer trigger limits that were meant for other cases.

Independent testers of this round's fixes (models) found them all.

**`rate-quota-aborts-every-save`.** A save gave up after 3 s without a commit under any refusal, so that a save without space would not keep its permit. A rate quota refuses too, and 13 saves of a busy log failed in 100 s.
`QuotaExceededException.isRateLimit` now tells them apart. Test: `rateQuotaDelaysASaveWithoutFailingIt` in `GroupLimitTest`.

**`outage-expires-appended-requests`.** The expiry of incomplete handler futures took every ended verification for progress, also one that had timed out. Reads during an outage thus expired requests whose appends were pending.
Only a commit counts now. Test: `readsThatTimeOutInAnOutageDoNotExpirePendingAppends` in `GroupCallbackTest`.

**`load-limits-slow-failover`.** The limit of concurrent loads protects the default pool, but also applied to an application's virtual threads, and the store had only as many threads as that pool. Loads that wait for I/O made a failover several times as slow as in 0.4.0.
With an application's executor the limit is now 256, and the store has up to 512 threads. A small executor of an application can be filled by loads, as in 0.4.0. Test: `loadsOverlapOnAnApplicationsExecutor` in `OwnerGroupTest`.

**`looping-snapshot-load-never-times-out`.** A read at the end of a snapshot counted as progress, so a parser that looped there never timed out. Only a read that consumes bytes counts now. Test: `SnapshotStreamsTest`.

**`two-hung-calls-delay-retry`.** Two calls that ignore their interrupt delay a log's next attempt by a minute, where 0.4.0 needed 3 s. That delay bounds the leaked threads and stays. The manual's promise of a retry every 30 s now names the exception.
