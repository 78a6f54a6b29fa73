Superseded in part by [certificate-validation](certificate-validation.md) and [retention-limits](retention-limits.md): files are validated before use, and access rules are reloaded.

# TLS and access control

## Identity

The problem: one authority usually signs both nodes and applications. If a client accepted any trusted certificate, an
application could pose as a node and acknowledge appends that no disk holds.

| Option | Result |
|---|---|
| Host name verification alone | Not enough: an application on a node's machine can have a valid certificate for that host |
| The `serverAuth` usage marks a node | Authorities often issue both usages to everyone, and every other server of the company has it |
| A second authority for nodes | Sound, but it doubles the files that every process needs |
| **A common name prefix, plus host name verification** | Chosen. One rule gives a node its rights and lets clients recognize it |

ZooKeeper does need its own authority, because every certificate that it trusts may connect to its quorum ports.

Rules are resolved once per connection into arrays of prefix bytes. The check on an append is one comparison per prefix
of that principal, without allocation. Rules are not reloaded: a rolling restart fails no append, and it also ends the
connections of a revoked principal, which a reload would have to do separately.

## Reload

The files are read every 2 s and compared by content. File watching was not built: mounted secrets are replaced through
symbolic links, which watchers miss. A rotation can be seen half done, so a key must sign for its certificate before the
pair is used. The admin endpoint runs on Netty so that it shares the same context; the JDK's HTTPS server keeps the one
that it was started with.

## Cost

BoringSSL encrypts the transport's large buffers on the I/O thread; certificate checks run on helper threads. In the
transport alone, TLS adds 0.5 us per 1 KB record on a node and 0.6 us in the client (see transport-batching.md).

On a local cluster of three nodes, `bench run --logs 4000 --set closedLoop=true --set maxInFlightPerLog=2` is bound by
the client's one I/O thread. The machine had a load average of 70 to 80.

| | Records/s | Client CPU per record | Three nodes' CPU per record |
|---|---|---|---|
| Plaintext, three runs | 216,000 to 230,000 | 5.9 to 6.4 us | 13.1 to 16.5 us |
| TLS, one run | 176,000 | 8.1 us | 21.2 us |

That is 76 to 81% of the plaintext rate, against a target of 75%. A run on a later commit reached 218,000 records/s
with TLS, without a plaintext run beside it. In its profile, BoringSSL and its copies were 15% of the client's I/O thread
and 8% of a node's.

## Bugs

| Symptom | Cause | Found by | Fix |
|---|---|---|---|
| A client with a foreign certificate saw `Connection reset by peer` | In TLS 1.3 the client sends data before the server has checked its certificate. The server sent an alert and closed with unread input, and the reset overtook the alert | `MutualTlsTest`, whose request is 3 MB | Incoming connections end their output and discard input for up to 2 s (`LingeringClose`). Protocol refusals use the same path |
| A client without TLS saw only a closed connection | The TLS handler has no way to answer it | Writing the test's expected message | The first byte is inspected, and a plaintext `Failure` names the cause |
| A file with both key and certificate was refused | `CertificateFactory` parses every PEM block as a certificate | `MutualTlsTest` | Select the certificate blocks |
| A refused client waited for its operation timeout | A handshake failure looked like any other disconnect | Review of the client's error paths | It is delivered as `PERMISSION_DENIED` |
| Netty's error for non-TLS input contains a hex dump of that input, which can be payload | | Review | The message is replaced, never logged |
