# Safe defaults for files, node principals and ZooKeeper

Topic: operations. Date: 2027-01-10. Result: Data files are owner-only, only registered nodes are nodes, and unsafe ZooKeeper set-ups are refused. A cut file can still lose TLS where plaintext is permitted.

## Problem

Two reviews (by models) found four leaks that only a note in the manual prevented. With umask 022, journals had mode 644. Any certificate with the nodes' prefix held every right until it expired.
One authority could serve both applications and ZooKeeper. A node with TLS could use a ZooKeeper that anyone may write.

## File modes

| Option | Assessment |
|---|---|
| `umask 077` in the launcher | One line, but it misses embedded nodes and existing files, and hides reports and audit files from their readers |
| Restrict only the directory | It fails where root owns the mount point, as on container volumes |
| **Create files with mode 600, and restrict the tree at each start** (chosen) | It also covers kept copies and restored directories |

A start skips what its user does not own, and warns if a file is still reachable. Refusing would let a stray file of root stop a node.

I had taken `chmod` for free. The store identifies a verified file by its inode change time, so the first start verifies every file once, in the background.
Carrying the stamps across the change would need a window in which a real modification is ignored, so the changelog states the cost instead. For the same reason, `node check` advises `chmod` only for the directory.

## Registered nodes

| Option | Assessment |
|---|---|
| Each node records its principal in the cluster state | Any common name keeps working. It needs a new format and a merge rule for rebuilds, and a shared certificate could not be revoked |
| **The principal is the prefix and the node's id** (chosen) | No new state. `certificate issue --node` always wrote that name. Other certificates need an upgrade step |

A node checks a principal against its latest state, not the confirmed one, so that an addition and a removal take effect at once. A peer that has not yet seen an addition refuses the new node, which retries.

The first node id runs an automatic rebuild, and only a lost state may register that node. A node that refuses its metadata store therefore answers the two requests of a rebuild for any principal with the prefix.
Electing a rebuilder that every copy registers would have closed that exception, but every node would then have to attempt the rebuild. Simulated nodes now have principals, so every seed runs with this rule.

A decommission does not revoke the node's access to ZooKeeper, which has no list of principals. The manual says so.

## Authorities

The node compares the public keys of the two trusted files, and tests each of its chains against the other file. The second test finds a shared issuer of client certificates when ZooKeeper's servers have another authority. Reloads make the same checks.

For `certificate issue`, a stored purpose would be absent from every existing directory, and the documented commands have no flag that states one. The command therefore derives the purpose from the valid certificates in the directory.
A server certificate without the nodes' prefix counts as ZooKeeper's. That guess is wrong for a node with another prefix, so a name that ends in a known node's id, or `--tls-node-prefix`, overrides it. A directory that has only such nodes is left to the node's check.

## An unprotected ZooKeeper

The plan was to refuse it always. But the documented `allowPlaintext: true` is how a cluster with TLS uses a plaintext ZooKeeper, and the benchmark on machines does that too. That key already waives all access control, so it waives this check, with a warning.
Without it, the refusal is new only on loopback, where any local user could change the cluster state.

## Cut configuration files

`SecurityRulesTest` puts each key last in a complete file, and cuts it at every character, at a first start. No accepted file changes a TLS setting or adds a rule.
A cut or missing `tls.nodePrincipalPrefix` no longer matches the node's own certificate, so `TruncationGuard` lost its three checks of that key.

The expectation that the rest of the guard would become unnecessary was wrong. These cut files equal complete ones, and only `requireEndMarker` or an earlier accepted file exposes them:

| Lost | Effect at a first start |
|---|---|
| `tls` or `zookeeper.tls`, on loopback or with `allowPlaintext` | The node uses plaintext. Peers with TLS refuse it, but it accepts administrative commands from anyone who reaches it |
| `zookeeper.secretFile` beside `zookeeper.tls`, or the end of the secret | The node cannot access znodes that have an ACL. If they have none yet, it sets none, or one with the shortened secret |
| `limits`, `consumers.maxHeldShare` | The node runs without them |

The expected failure for lost limits now asserts that documented behavior.
