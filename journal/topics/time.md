# Timestamps and clocks

| Entry | Date | Result | Status |
|---|---|---|---|
| [slow-open-clock](../slow-open-clock.md) | 2027-01-09 | A slow open does not shift an epoch's time | Holds |
| [running-clocks](../running-clocks.md) | 2027-01-09 | Open writers compare their clocks with the nodes | Partly superseded by [held-appends](../held-appends.md) |
| [held-appends](../held-appends.md) | 2027-01-09 | Appends wait for the nodes' time while the local clocks diverge | Holds |
| [clock-fault-during-open](../clock-fault-during-open.md) | 2027-01-09 | An open ignores a jump of the monotonic clock, and adopts a later correction | Holds |
| [two-wrong-clocks](../two-wrong-clocks.md) | 2027-01-09 | An epoch takes the time of a majority of nodes | Holds |
| [uncommitted-timestamps](../uncommitted-timestamps.md) | 2027-01-09 | Discarded records do not raise later timestamps | Holds |
| [two-wrong-clocks-and-a-slow-voter](../two-wrong-clocks-and-a-slow-voter.md) | 2027-01-09 | A clock query waits for the deciding voter | Holds |
| [cluster-clock](../cluster-clock.md) | 2027-01-10 | Appends wait for a quorum's time after any sign of a clock fault, so no wrong clock of a writer dates a log in the future | Holds |
| [bound-of-held-appends](../bound-of-held-appends.md) | 2027-01-10 | The bound includes the time of a held append by the monotonic clock. No bound exists after a suspension that stops that clock | Holds |
| [changes-dated-by-a-stepped-clock](../changes-dated-by-a-stepped-clock.md) | 2027-01-10 | A change waits for a confirmed clock | Holds |
| [future-raise-after-a-clock-jump](../future-raise-after-a-clock-jump.md) | 2027-01-10 | A timestamp that an unconfirmed clock admits waits in the hold, and stops the writer if the confirmed time refuses it | Holds |
