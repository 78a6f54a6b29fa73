# One queue for all releases of a handover

Topic: ownership. Date: 2027-01-10. Result: One count bounds all calls of `releaseLog`, which removes the extra permit and its two bugs.

## Problem

[The earlier queue](skipped-releases.md) counted only the calls after the first failed release. So 32 calls could block, and each standby that closed during its call added one more. Its single extra permit
also presumed a live owner dead when two standbys closed. Three tests of `HandoverTest` were expected to fail.

## Options

| Option | Result |
|---|---|
| Run the calls on 16 threads of the handover's own | Not built. The API promises that `releaseLog` runs where the client's callbacks run, and the simulator has no threads |
| Presume the owner dead only after failed or timed-out releases | Not sufficient. A failed takeover has no timer any more, so 16 blocked calls of closed standbys would stop all other logs for ever |
| **One count for all calls, and presume the owner dead when all 16 are overdue** (chosen) | The three tests pass |

A call is overdue if it still runs after its release has timed out or its takeover has failed. A call whose takeover has failed no longer counts toward the limit of one call that applies after a failed release,
but still toward the 16. `takesOverTheOtherLogsWhileTheCallsOf16ClosedStandbysBlock` covers the second row.

## Cost

If 16 standbys close during calls that block, the remaining releases' timeouts start at once, even for a live owner. A log can then be fenced without its release, which loses no record.
