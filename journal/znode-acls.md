# ACLs after a restore, and with any digest algorithm

2027-01-08

A process of 0.2.0 set the ACLs once, so a backup from before the secret left the znodes open. It also hashed the secret with SHA-1 itself, which locked
every node out of an ensemble with another `digestAlg`.

A node now verifies the ACLs after each reconnect, which every restore of the servers' files causes, and when the cluster znode has been created anew.

The `auth` scheme lets the server hash, but alone it is too wide: it grants access to every identity of the session, including the TLS certificate, which other
applications may share, and the secret that is being rotated out. Its result is also unknown to the client, so every node would rewrite every ACL at each reconnect.
The node therefore lets the server expand `auth` on a temporary znode, and removes those identities from the result. A znode that is created before that has the wider list
until the next verification.
