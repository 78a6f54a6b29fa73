Superseded in part by [truncated-configuration](truncated-configuration.md): a truncated file is detected differently. Also by [refusal-during-repair](refusal-during-repair.md): lower bounds can end a refusal.

# Limits per log, `log top` and reloaded rules

## Problem

One log filled two zones. All writers were refused, nothing named the log, and changing an access rule needed a rolling restart.
A log's segments may be on different nodes, so no node knows its size. The live path touches no object per log, and must stay so.

## Limits

| Option | Decision |
|---|---|
| The writer counts its bytes and stores them in the metadata entry | Not built. It changes the format, and relies on the process that misbehaves |
| A byte budget in the live row | Not built. Exact for one segment, but adds a word and a test to every entry, and still needs the earlier segments |
| Scan all logs periodically | Not built. Its cost or its delay grows with the logs, idle ones included |
| Check a log when the journal has grown by its headroom | Built: `LimitEnforcer` |

The index root already holds each extent's record count and mean size, so a segment's size needs no new state. A node measures the whole
log when it gets a new segment of it: one `GetStatus` for the segment list, and one `MeasureSegments` per node that it asks. Earlier segments
only shrink, so the result stays an upper bound. Only a new measurement starts a refusal, and only a complete one ends it.

**Safety.** A refusal is the existing `FULL` response with the limit added. Sent records stay pending until they commit or R13 settles them. Markers,
relays and repair are exempt. No protocol rule changes, and no outcome depends on a size. A scenario changes the limits every second under the random
workload and faults; 400 seeds passed, and 100 are in the test suite.

### Failures

- **The first version lost records on a replica.** To refuse, it marked the log's live row as not live. `LogTable.getEndIndexBound` takes a live log's end from that
  row, so the next watermark recorded too low an end, and `JournalReclaimer` released a file with retained records. One of 200 random runs found
  it. Suspension now goes through `LogTable`, and `keepsTheLiveRecordsOfASuspendedLog` fails without that. Anything that closes a row must update that column.
- A fixed 500 ms pause after an incomplete measurement let a moved log reach 111 records at a limit of 100. Retries now back off from 20 ms, and a
  new segment cancels the pause; the scenarios allow 106.
- An open segment without a replica counted as incomplete, so a log with an idle new owner would have been measured forever.

### Measurements

Three nodes on tmpfs and the generator shared 10 AMD EPYC vCPUs, on a machine with other load.
`bench run --logs 40000 --rate 50000 --warm-up 6s --duration 12s`, with one limit for all logs that none reached. The second round ran in reverse order.

| Limit | p50, ms | p99, ms | p99.9, ms | Node CPU per record, us | Opening the logs, s |
|---|---|---|---|---|---|
| None | 0.97; 0.65 | 4.9; 2.5 | 10.6; 5.8 | 52; 66 | 1.8; 1.4 |
| 1 GiB | 1.14; 0.60 | 6.0; 2.0 | 14.8; 5.5 | 60; 63 | 2.2; 1.6 |
| 32 MiB | 1.32; 0.60 | 9.5; 2.1 | 24.1; 8.6 | 51; 62 | 2.3; 1.8 |

The rounds disagree about p50, p99 and CPU. With 32 MiB, p99.9 was worse in both, and so was the opening with either limit. A 10 s Flight Recorder profile of one
node's loop at a 1 ms period shows the cost directly:

| Limit | Java samples | In measurements of new segments | In checks and other tracking |
|---|---|---|---|
| 1 GiB | 1,136 | 94 | 26 |
| 32 MiB | 1,227 | 76 | 156 |

Checks per second are the logs times the journal's rate divided by the headroom, and at most 12,800. The 32 MiB case is at that cap, where a
log waits up to 3 s for its check. Without limits no timer runs. Not tried: time slices of the maintenance group instead of one timer task,
and checking the logs that grew fastest first.

`yes` with 65 KB lines into `log append` stopped at 201.2 and 202.1 MiB under a limit of 200 MiB, with two nodes per zone. A second writer added 4 records.

## `log top`

The command lists one voter per partition twice, and the nodes keep no rates. It tries further voters only if one fails or lacks records. The byte rate is
the growth of retained plus discarded bytes, because a log that truncates everything has no retained records to take a mean size from. The
discarded bytes are counted at trims. The writer is that of the replica's last slot binding.

With 40,000 logs and three calls during the run above, p99 was 3.5 ms, within the range of the runs without calls.

## Reloading

Closing the sessions of a principal that lost a right ends its bindings, subscriptions and queued reads by the existing code, and needs no check per frame. The
close listeners run at once: streams are keyed by principal, so a quick reconnect could otherwise inherit the bindings.

A truncated YAML file is often valid, and `logPrefix: led` grants more than `logPrefix: ledger/`. Requiring a final line break would refuse files
from editors that add none. The reloader waits for two equal reads, and refuses a lost `access` key and an unterminated last line that is a proper prefix of a previous line.
It cannot detect a lasting cut between two rules, before a final `limits` key, or inside a new line's unquoted value.
