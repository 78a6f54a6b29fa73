# The audit log

2027-01-08

## Problem

Nothing recorded who had taken over, truncated or deleted a log, dropped a consumer or been denied. The record must be complete when
13,334 logs move at once, and a full or failing destination may neither stop appends nor lose entries silently.

## Decisions

**The JDK's `FileHandler` behind our own bounded queue, not Logback.** From its documentation, Logback's asynchronous appender either blocks
or drops without a count; it was not tried. Replacing `slf4j-simple` would also break the documented `simpleLogger` properties, so
`AsyncLogStream` and `RepeatedLineFilter` stay, for the reasons in [process-budget](process-budget.md). `FileHandler` rotates, and reports
failures to a callback. It leaves a partial line after a failure, which the writer removes before it continues.

**Every replica records what it accepts.** No single node knows that an open has succeeded, and asking the client would trust the audited
party. A takeover needs a majority of zones, so it has entries on at least two nodes, and one node's crash loses none completely. For the same
reason the files are not synced, which would compete with the journal's writes.

**Only the first truncation of a segment.** Only its owner can truncate, so the later ones add no name or principal. A count per connection
would need a timer and would not name the log.

**Denials have their own queue and files.** Otherwise a client without rights could rotate the takeovers away.

**Commands and consumer changes are derived from requests and responses**, in `SessionAudit`, so a new command with the `ADMIN` right is recorded without
further code. They run on one node, so its crash can lose their entry. A `node_start` without a `node_stop` shows that.

**A command that writes to ZooKeeper stores its entry in the same transaction**, and nodes watch that key. An entry written before or after
could disagree with the outcome. The price is that a refused command of this kind leaves no entry, and that its host and user are its own statement.

**The default size is 1% of the store's capacity.** A fixed size would be too much for a small node and too little for a large one.

## Measurements

Three nodes with TLS and three writers ran on one VM with 8 AMD EPYC cores, with 40,000 logs at 10,000 records/s. Two writers took over the
third one's 13,334 logs, which saturated the machine. "Off" is the same build with an empty `recordEntry`. Runs alternated.

```sh
bench/run-scenario custom --workload workloads/zone-loss-3s.yaml --processes 3 --rate 10000 --warm-up 8s --duration 9s --server-flag --tls \
  --set takeovers.rate=0 --set tailing.logFraction=0 --set 'massTakeovers=[{at: 5s, lostZoneIndex: 0, replay: none}]' --set finalCheck.logFraction=0.01
```

| | Off | On |
|---|---|---|
| All logs writable, ms | 2007, 2097, 1671, 2834, 2507, 2163, 1753, 1950 | 2753, 2163, 2040, 3047, 2114, 2048, 3015, 2523 |
| Its median | 2052 | 2343 |
| Node CPU per record, us, median | 274 | 300 |
| CPU of the audit threads for the run's 210,000 entries, s | | 2.3-3.1 |

A ninth pair (3424 and 5603 ms) probably shared the machine with another load.

Every run had takeover entries for all 13,334 logs and no `entries_lost`. In five of the nine, all 40,002 were there. In the others, 72 to 539 logs had
entries on two nodes. The opener needs only two seals, so the third was presumably never sent; that was not traced. An entry has 150 B.

The cost is that of cold code. In a new JVM, five successive bursts of 13,334 entries took 1.15, 0.52, 0.57, 0.24 and 0.20 us per entry on the
calling thread, and 8.3, 6.7, 3.1, 1.3 and 1.0 us on the writing one. The cost on separate machines, where a node has an idle core, was not measured.

## Wrong first attempts

- One write and one object mapping per entry: at 50,000 records/s, all logs were writable after 2343-2802 ms, against 1778-2245 ms for a build
  without the log and four other changes. Entries are now streamed and written in batches of 8 KiB. That step was not measured by itself.
- The entry class referred to Jackson, which the test kit's nodes lack, and the test kit's tests hung.
- A failed TLS handshake was recorded as `permission_denied`, but health checks abandon handshakes in every start. It now has its own result.

## A power loss erased most entries

The first version only handed its lines to the operating system, on the assumption that a takeover's two or three nodes do not crash together. The independent check cut the
power of all machines: 9,157 of 16,186 opens were then in no node's log, and three nodes had lost even their `node_start`, so nothing marked the loss. Every batch is now synced
on the audit thread. A sync once a second would cost less in a mass takeover, but needs a timer and still loses that second. The cost was not measured by itself; the figures above precede it.
A denials file also kept a tail of zero bytes until its next entry, so both files are now repaired at the start.
