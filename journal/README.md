# Journal

Each entry records one decision or investigation: the problem, the options with their measurements, and what failed. Entries keep
their original text, so their figures, class names and constants are those of their time. The [manual](../docs/concepts/architecture.md) describes the
current product. A superseded entry says so in its first line.

Older entries call a metadata log a *directory* and a tombstone generation an *era*. F1, F2 and F3 are three fault cases: the loss of
a zone with a mass takeover, a writer that wakes after a 20 s pause, and one slow disk.

## Topics

| Topic | Entries about |
|---|---|
| [protocol](topics/protocol.md) | Protocol |
| [consumers](topics/consumers.md) | Consumers |
| [membership](topics/membership.md) | Membership and the metadata store |
| [append-path](topics/append-path.md) | The append path |
| [client](topics/client.md) | The client |
| [storage](topics/storage.md) | Storage |
| [reads](topics/reads.md) | Reads and repair |
| [operations](topics/operations.md) | Operations and security |
| [verification](topics/verification.md) | Verification |
| [measurements](topics/measurements.md) | Measurements |
| [recovery](topics/recovery.md) | Rebuilds, conflicts, exports and restores |
| [ownership](topics/ownership.md) | Ownership and handovers |
| [time](topics/time.md) | Timestamps and clocks |
| [capacity](topics/capacity.md) | Capacity and overload |

## Adding an entry

Start the file with a title and one line that names its topic, date and result:

```
# Atomic batches

Topic: protocol. Date: 2027-01-10. Result: No position ends inside a batch, so settling needs no new rule.
```

Do not edit the topic pages in the same change, because parallel changes would conflict there. `bin/index-journal` adds the
missing rows before a release.
