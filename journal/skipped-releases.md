Superseded in part by [one-release-queue](one-release-queue.md): one count bounds all calls, and the open bugs are fixed.

# One failed release fenced a live owner

2027-01-09. Found by an independent tester (a model), client part. The last fix in [blocking-release](blocking-release.md) caused it.

**How it showed.** On a callback executor, one release failed and the others blocked for 20 ms each. Only 264 of 2,000 were requested, and the other logs were fenced while their owner wrote.
HANDOVER-2 still held, because every open fences, but 0.3.0 requested every release.

**Cause.** After the first failure all takeovers started their timeouts at once, while their releases shared one thread.

**Fix.** The first failure still starts all turns, but a takeover again starts in the task that requests its release. `LateReleaseQueue` starts one such task at a time while the latest release has failed, and 16 after a success.
The waiting takeovers start together only once the owner is presumed dead: after three consecutive failures, or when a release from that queue times out, which keeps a blocked call from stalling the queue.

**The first fix was incomplete,** as another independent tester (a model) found. It also presumed the owner dead when a takeover failed during its release, so one closed standby left 509 of 1,200 releases. Such a call now only gives the queue one more permit.
Waiting for that release's timeout instead would not do, because its timer ends with the client. The test is `requestsEveryReleaseAlthoughAStandbyClosesDuringItsOwn`.

**Those permits had no bound,** as a third tester (a model) found: blocked calls could occupy a whole callback executor, so that no takeover completed. There is now one such permit, within the limit of 16. A second call without a takeover presumes the owner dead. The test is `LateReleaseQueueTest`.

**Still open.** A fourth tester (a model) showed the same exhaustion before the first failed release, where no queue bounds the calls. No fix was tried, and `HandoverTest.closedStandbyAddsNoBlockedCallBeforeAFailure` is expected to fail.
That tester also measured the bound's cost: after two standbys had closed during their calls, a live owner got 241 of 400 releases, and its other logs were fenced. Release 0.3.0 requests all of them. The test is `requestsEveryReleaseAlthoughTwoStandbysCloseDuringTheirOwn`.
The queue's limit also omits the calls from before the first failure, so 32 can block (`atMost16CallsBlockAfterAFailure`). Both tests are expected to fail. One count for all calls would probably fix both exhaustions, which 0.3.0 has too.

**Tests.** `HandoverTest.requestsEveryReleaseOfAnOwnerThatAnswersAfterOneFailure` got 10 of 127 releases without the fix. `takesOverEveryLogIfAReleaseBlocksAfterOneFailure` covers the blocked queue.

One run each on an in-process cluster, with the default timeout. Every log got its writer.

| Logs | Threads | Releases | Succeeded | Duration |
|---|---|---|---|---|
| 2,000 | 8 | 20 ms; the first fails | 1,999 | 5.4 s |
| 2,000 | 32 | 20 ms; the first 16 fail | 1,984 | 2.7 s |
| 1,000 | 8 | 20 ms; from the 302nd on, they fail after 3 s | 300 | 11.8 s |
| 400 | 8 | All fail after 3 s | 0 | 11.1 s |

**Cost.** With blocking calls, a live owner's logs move at the usual pace of 16 at a time. An owner that dies after the first failure delays the waiting logs by up to half of the operation timeout more.
An owner that answers again after it was presumed dead gets only the releases that 16 calls at a time can request before their timeout.
