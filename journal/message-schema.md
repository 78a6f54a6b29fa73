# Control messages from a schema

2027-01-08

## Problem

Each of 56 message types had a hand-written decoder and encoder, with fields identified only by their order. A trailing byte closed the
connection, so every new field needed a full stop of the cluster. The plan was to take a serialization library.

## Options

One message with the shape of `StatusResponse` (three nested values and a 60-byte entry), encoded and decoded again, in a fresh JDK 25 without
a class archive, on an otherwise idle 32-core VM. Three runs each. "First" includes class loading and the library's setup for five types.

| Codec | Bytes | First message, ms | Next 2,000, ms | Warm, ns | Other findings |
|---|---|---|---|---|---|
| Straight-line code on a `ByteBuffer` | 91 | 2 | 7-9 | 140-285 | The floor |
| protobuf-javalite 4.36, mapped to our records | 109 | 105-130 | 67-72 | 950-1,612 | Calls `sun.misc.Unsafe`, which prints a warning on JDK 25. The mapping is as long as the codec that it replaces |
| Infinispan ProtoStream 6.0, on annotated records | 114 | 229-279 | 25-26 | 355-691 | Calls `Unsafe`. Parses its schema at run time |
| Jackson 2.23 with CBOR | 242 | 600-619 | 115-148 | 2,576-3,249 | 2.5 MB of jars in the client |

My first guess was ProtoStream, because it takes records as they are. The cold cost decided against all three. A takeover by a process that has
just started is our slowest important path, a command takes well under a second in all, and the client has to work with
`--sun-misc-unsafe-memory-access=deny` ([client-shading](client-shading.md)). The libraries also accept negative counts and absent values, which
our decoders refuse in one place, so every handler would have needed its own checks.

Using protoc's classes directly avoids the mapping, but 158 source files would then handle builders and raw bytes instead of `Position`,
`QuorumLogId` and `RecordBatch`, without null annotations. It was not built.

## Decision

Keep the Protocol Buffers encoding and its evolution rules, and generate straight-line code at compile time.

- The records are the schema. Each component has a `@Field` number. The annotation processor in `puffin-codegen` refuses a missing or repeated number.
- It writes `MessageCodec` and `messages.proto`. Nothing of the processor or of a library is on the run-time class path.
- `FieldEvolutionTest` passes every generated message through protobuf-java, adds fields of all four wire types, and expects the same record back.
- Values that are also stored (`Position`, `QuorumLogId`, `ReplicaState`, `ClusterState`, `RecordBatch`) travel as `bytes` in their stored
  encoding, which changes only with a feature level. Records stay views of the receive buffer.
- An absent enum is an error, unlike in proto3. Its default would have been `Result.OK`.
- A nested length is a varint padded to four bytes, which every Protocol Buffers parser accepts. That costs up to three bytes per nested value, and
  saves a pass that computes sizes, or a move of up to 4 MiB of records.
- `Hello`, `Welcome` and `Failure` keep their encoding, so that every release can refuse every other by name. `AppendFrame`, `FrameAck` and
  `Records` stay hand-written.

The message package lost about 900 lines. The processor has about 500, outside the shipped modules.
