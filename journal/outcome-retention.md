Superseded in part by [abandoned-entries](abandoned-entries.md): the opener's clock no longer decides alone.

# How long an append's outcome stays resolvable

The choice of clock is superseded by [abandoned-entries](abandoned-entries.md#the-clock-of-outcome-expiry).

## Problem

A metadata entry kept the sequence range of every epoch with retained records, and of the last 256 that wrote any. With 300
takeovers in 7 s and truncation, `resolveAppend` answered "expired" seconds after the append. That is never a wrong outcome,
but an owner that restarts cannot settle its payments. Separately, `resolveAppend` applied the limit for *requested* epochs, 2^62,
although an open after that epoch legitimately gets 2^62 + 1.

## Options

Sizes are computed from the encoding, not measured.

| Option | Cost | Verdict |
|---|---|---|
| A larger count, such as 100,000 | Every long-lived log's entry grows to 300-500 KB, and is rewritten by each truncation | Rejected: a log with ten takeovers a day would pay for years of history |
| Age in tombstone generations | No clock in the client | Rejected: the generation stops during a ZooKeeper outage, and its interval is not visible to clients |
| Store each epoch's closing time; the opener applies its own retention | 1-3 bytes per range | Rejected: one `puffin log recover` with the default would erase an application's longer retention |
| Store each epoch's expiry | The same | Chosen |

The opener that closes an epoch stamps it. Ranges from format 1 are stamped by the first open that sees them. A clock only decides
when "expired" starts, so no outcome depends on it. A clock that is far ahead writes an expiry that never passes, so the history is
also capped at 100,000 ranges; without the cap the entry would reach the record limit and the log could not be opened. Expiries
are not forced to ascend, because one bad stamp would then be inherited by all later ones.

A log that is taken over n > 256 times a day has an entry of about 6n bytes.
