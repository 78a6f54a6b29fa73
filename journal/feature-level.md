# The feature level

2027-01-08

## Problem

Both upgrades so far stopped every writer and node (38 s with 40,000 nearly empty logs), and could not be undone. No status, metric or log
line showed a version. All voters of a partition get the same frame bytes, and any node may later copy any other's records, so what is
written cannot be negotiated per connection.

## Decision

One number in the cluster state selects the formats. It is also the protocol version, so `Hello` needed no new field: its range of versions
is the range of levels that the sender supports, and every earlier release still refuses it by name.

| Question | Options | Choice |
|---|---|---|
| How does the command know the nodes' releases? | Ask them; record them at each start | Recorded. A start and a raise are compare-and-sets on one value, so a node cannot be rolled back between the check and the raise |
| How does it know the clients'? | A registry; the nodes' connections | Connections. A client that connects between the check and the raise is disconnected, and then refused. A node that does not answer blocks the raise |
| Where does the client's version name go? | A trailing field of `Hello`; a further message | A message. Released nodes treat trailing bytes as a malformed frame, which would hide the real cause |
| What does a merge of forked histories do? | | It takes the higher level, because one history may have written at it |

## A gap that the schema opened

A migrating node found running nodes of 0.1 by their refusal of `GetNodeMetadata`. Version 0.2 answers that query, in a layout that the
generated decoder reads as an error, which counted as "stopped". The query now has a code that neither version knows.
