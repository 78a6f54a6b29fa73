# The gateway does not charge the parsing of a request

Topic: client. Date: 2027-01-10. Result: Open as KI-466. One request of 4 MiB made the event loops allocate 343 MB.

The author of the [gateway's memory budget](gateway-memory.md) listed this gap, and the review of 0.4.0 repeated it.

**Symptom.** `RequestParsingTest` sends 2,097,152 empty commands in 4 MiB. The gateway's and the caller's event loops allocated 343 MB before the refusal (one run, from the JVM's counters per thread).
That includes garbage. The retained part was not measured, and no crash was reproduced.

**Cause.** `CallTracker` charges a request's wire bytes. Protobuf then builds all its objects, and only afterwards does `WriteCall` check the limit of 4,096 commands.

**No fix was built.** These options were assessed by reading:

| Option | Assessment |
|---|---|
| Charge the worst case of each request | An eviction follows the charge in a later task, so it cannot prevent the allocation |
| Scan the wire format, and limit messages and unknown fields | A second pass over every record of every append. Valid requests also expand: 4 MiB of one-byte payloads are 1.4 million `ByteString` objects |
| Parse one command at a time | The design to try |

In that design, the marshaller of `Write` reads the request's top-level fields with a `CodedInputStream`. It stops at command 4,097, discards unknown fields, and stops an append at payload 1,001.
It hands each command to `WriteCall` before it parses the next, so that the writer's window and the budget apply in between. `Consume` needs the same for `last_records`, and the other methods only discard unknown fields.
The commands before a malformed one would then have started, which `gateway.proto` must state.
