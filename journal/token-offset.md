# Fencing tokens after a restore

Topic: recovery. Date: 2027-01-10. Result: The entry counts skipped epochs and adds them to tokens, so a restored log is safe to open without a token, and logs that a restore lacks can expire the source's epochs too.

## Problem

[restored-epochs](restored-epochs.md) makes the first open without a token skip to an epoch above 10^15, so that no epoch of the source is used again. A token was an epoch, so one `log append` without `--epoch` took epoch 1842744022545408,
and the application's token 5 was refused for good. For the same reason, [restores-without-reservation](restores-without-reservation.md) had to discard its fix for a log that the export lacks.

## Options

| Option | Assessment |
|---|---|
| Continue after the export's `lastEpoch`, now that exports are verified | The review proposed it, and it is the simplest. But a verified export is only complete as of its time. If the source ran on, as after every backup, it has granted the next epochs, and `resolveAppend` would report its appends as committed for other records. That trades an outage for a phantom payment |
| The same, but keep those epochs expired | The first owner of every restored log could not resolve its own appends |
| Let only the operator's commands keep low epochs | It leaves the library's `openWriter(name)`, and the logs that the export lacks |
| Record whether the source used tokens | The data of 0.3 does not say, and an application may start to use them later |
| An opaque append id with a random incarnation | It solves all of this, but breaks every program |
| **Store the skipped amount, and add it to tokens** (chosen) | One field. It changes only opens that were refused before |

## Change to R13

An entry's `tokenOffset` is its epoch minus the last token. An open without a token raises it by all that it skips or uses, if it ends a reservation or the log has an offset. A token below 10^14 opens at their sum, and every skip ends above that limit.
A token from the limit on is an epoch, because applications derive tokens from `getEpoch()` or a `FencedException`; such an open clears the offset, so that no small token can follow it.

`StartRestore` marks the cluster. A log that was never created then counts as reserved, so it skips like an imported one. The mark covers all names, because a filtered import omits the other prefixes.

## Safety

- **P1-P5.** The offset only selects the number that an opener seals. R2-R9 then run as for any token.
- **Order of tokens.** The opener checks its epoch against the offset of the donor in its own grants, which includes every committed entry, and seals again or fails if they differ. An entry's last token, its epoch minus its offset, is thus the opener's token or its donor's last token.
  A token up to that value maps to at most the donor's epoch, which R2 refuses.
- **Outcomes.** Every translated epoch is at or above the skip, so it is not the source's. A program that resolves by its token gets "expired", never a wrong answer: in a restored cluster, a log that has passed the limit answers for a lower epoch only if that has a range. A translated token exceeds every such epoch.
- **A restored source.** Its offset is exported. The import adds 2^32, because the source may have raised it after the export. A token from the limit on need not exceed that margin.

`RestoredClusterScenarioTest` covers each case in the simulator, with races of three clients under zone partitions.

## Wrong guesses

- I first set the offset only in the open that ends a reservation. But two opens without a token that start 1 ms apart skip to epochs 1,024 apart, and the second would then use up 1,024 tokens. An open that loses to a token leaves its high promise behind, too. Hence every later open without a token raises the offset.
- The limit of translated tokens was at first the offset itself. But the offset grows with each open without a token. After three such opens of a new log, at epochs E to E + 2, the stale token E + 1 was below the offset.
  It opened at about 2E, fenced the current owner, and `resolveAppend` for E + 1 said `ABSENT` for its committed append. A restore of a restored log accepted its source's last epoch as a token for the same reason.
  An independent tester (a model) showed this on real processes. A fraction of the offset is no limit either, because each restore can add to the epochs. Hence the fixed limit, which is also the base of every skip, whatever the clocks show.
- I assumed that a translated token always lies below the oldest resolvable epoch. But if token 8 ends the reservation while an open without a token is skipping, that epoch is 8. Token 9 was then translated, and `resolveAppend` for epoch 9 said `ABSENT` for its committed append.
  On real processes the 14th such race showed it. Raising the oldest resolvable epoch at the skip would also expire the appends of token 8, whose writer has just been fenced and needs them. So only epochs without a range expire.
- The mark was at first missing from the conditions under which a delta of the cluster state is valid. Nodes then dropped it in 27 of 58 simulated runs.

## Cost and limits

- In a restored cluster, creating a log without a token takes one more round trip, and so does every open with a translated token. Other clusters are unaffected, except that a token below 10^14 that meets a promise above it fails after a quorum's refusals instead of the first.
- A translated writer's epoch is not its token. Tokens of 10^14 or more, such as times in microseconds, are locked out as before.
- An open without a token consumes no token. A token that was derived from an epoch before the first skip, such as the import's, therefore does not detect that skip.
- If the first skip is abandoned between its seal and its entry, no entry has the offset, and tokens are refused until an open without a token completes.
- The import needs feature level 6 and the right `admin`.
- A log that the export lacks starts at sequence 0 again. Nothing records its end.
