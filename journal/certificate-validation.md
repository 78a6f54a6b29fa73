# Validating certificates at load, at reload and in every handshake

## Problem

A review on real processes found that a node adopted an expired certificate with its failure metric at 0, that a client
reconnected after its certificate had expired, and that ZooKeeper never noticed a swapped symbolic link. Automatic renewal
reaches all zones within minutes, so a bad file is a correlated fault. It also shows late: established connections keep
working until the next restart or election.

The rule is now that a process adopts only files with which its peers would accept it. One class, `TlsFiles`, applies it
for nodes, clients, ZooKeeper clients and ZooKeeper servers.

## What makes a file unusable

| Fault | How it passed before |
|---|---|
| Expired or not yet valid; also an intermediate or all authorities | Only the key's match was checked |
| No intermediate (certbot's `cert.pem`), another authority, another host, no `clientAuth` | The same |
| A node's principal without the prefix | Checked only at start |
| A bundle cut within its second block | The regular expression found the first block. A cut exactly between blocks is still undetectable, and is corrected 2 s later |
| A P-521 key | BoringSSL loads it, and the handshake fails with `NO_COMMON_SIGNATURE_ALGORITHMS`. The first version of the format test only loaded each key and passed; it now completes a handshake |

An application's chain is not checked against its own trusted file, because clients may have another authority than nodes.

Of six files made by OpenSSL (PKCS#8, PKCS#1, SEC1 on two curves, PKCS#12 output with bag attributes, Ed25519), the old
parser read two and the new one reads five. Ed25519 is refused by name. Bouncy Castle parses all of them, but would add
megabytes to the client. PKCS#8 is only a wrapper around the other two encodings, and its algorithm identifier can be
copied from the certificate, which takes 30 lines. Files from cert-manager, Vault and certbot were imitated, not generated.

## Session resumption

A resumed TLS 1.3 handshake carries no certificate, so the trust manager never ran.

| Option | Result |
|---|---|
| Disable the client's session cache | Protects nothing against another client |
| Disable tickets on the server | Needs separate code for BoringSSL and the JDK |
| **Netty's `ResumableX509ExtendedTrustManager`** | Chosen. It validates the stored chain again, with either provider |

With that alone, the refused client reported `connection closed by the other end`: the handshake is complete, so there is no
alert. The client therefore checks its own expiry too. That check would mask the server's in a test, so the test also uses
a plain `SSLSocket`; with the server's check removed, that socket is admitted and the test fails.

The JDK does not check a trust anchor's validity period, so expired anchors are left out at each handshake.

## ZooKeeper

Its client builds one context per session, not per connection as the manual claimed. Its server watches one file name.

| Option | Result |
|---|---|
| Write validated copies for ZooKeeper to read | Puts private keys in a second place, and does not reach the client's cached context |
| One context with reloading key and trust managers | Its sessions can be resumed after an expiry |
| **A context that delegates each connection to a new one** | Chosen. No resumption, and connections are rare |

ZooKeeper takes a context only as a class name. The server uses a static field. Several clients can share a JVM, so they
pass it through a thread-local that is set when ZooKeeper reads the name. If a later ZooKeeper changes that order, the
connection fails and so does `ZooKeeperTlsTest`.

## Expiry warnings

A fixed 14 days would fire forever for a 24-hour certificate, so the period is also capped at 5% of the lifetime. A node
cannot tell whether a connected application has renewed its files, so it reports only chains from recent handshakes. An
application that stays connected is warned only in its own log.

## A noexec temporary directory

Requiring BoringSSL caused the `UnsatisfiedLinkError`. Netty's default provider is BoringSSL if it loads and the JDK
otherwise, so the fix was to delete one line. Searching for an executable directory was not built. The systemd units name
one, so servers keep the native libraries. A local TLS cluster was run on a real `noexec` mount; `DeploymentIT` needs no
privileges and makes the extraction fail instead. The JDK provider's throughput was not measured.
