Superseded in part by [ignored-revocation](ignored-revocation.md).

# Telling a truncated configuration from an edit

2027-01-08

## Problem

The beginning of a YAML file is often valid. Version 0.2.0 compared the last line with the running node's previous lines, which
missed three cases: a new rule that is cut at `logPrefix: ledger/` instead of `ledger/sandbox/`, a file that is cut before `limits:`,
and every cut that a node meets at its start. Enumerating the cuts of a file with each section last found more of the kind:

| Cut | Effect |
|---|---|
| In a last `principal` | Another principal gets the right |
| After `logPrefix: >-` and its line break | The prefix is empty, which means all logs |
| In or before `tls.nodePrincipalPrefix` | Other certificates count as nodes |
| Before `tls`, on loopback or with `allowPlaintext` | The node starts without access control |
| Before `zookeeper.secretFile` or `zookeeper.tls` | New znodes are open; the secret is sent in plaintext |
| Between two limits | The later ones vanish |

A node that waited for ZooKeeper also kept its first access rules, whatever was reloaded meanwhile.

## Options

| Option | Result |
|---|---|
| Require an end marker or a checksum | Complete protection, but every existing file stops working |
| Require a final line break | Misses cuts between lines, and refuses many complete files |
| Refuse a strict prefix of the previous text | Misses the usual case, because a file is rewritten in order to change it |
| Trust a new inode as a rename | Editors unlink and create, and a failed template is renamed like a good one |
| Start on the previous rules | Undoes a revocation that was made while the node was stopped |
| **Refuse only ambiguous endings that remove a restriction** | Chosen |

## Decision

The parser's marks show whether more text would continue a value: an unquoted scalar, or a block list, at the end of the file.
Such a `principal`, `logPrefix` or node prefix is refused unless the same grant was accepted before. This needs no history, so it
covers a first start. A missing key or limit does need history. The data directory keeps the names of the accepted settings, and
the operator confirms a removal with `limits: []` or YAML's own end marker `...`.

The first version refused the whole file when `limits` was missing. An existing test showed the cost: it narrowed a rule and omitted
`limits` in one edit, and the revocation waited. A running node now applies edited access rules and keeps its limits.

The record never stops a node. If it is damaged it is rewritten, and if the disk is full the configuration applies anyway.

## What remains

- At a first start, a file that is cut between lines is byte for byte a complete file. It has no earlier limit to drop.
- A cut between two access rules only removes rights, and is applied, because revoking the last rule must work at once.
- PEM files need nothing new. A cut inside a block is refused, a shorter chain fails validation, and a shorter trust file trusts less.
- A cut secret of 16 or more characters is accepted, because secret stores commonly omit the line break. It grants nothing: the node
  is refused by protected znodes. If it is the first secret ever set, the other nodes are locked out until the file is the same on all.
