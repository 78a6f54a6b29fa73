Superseded in part by [znode-acls](znode-acls.md): the server computes the digest, and ACLs are verified after each reconnect.

# ZooKeeper: power loss, access control and monitoring

## A zero-filled transaction log

ZooKeeper writes a new log's header, extends the file, and first syncs it with the first transaction. A power loss in
between can leave only zeros. ZooKeeper deletes a log of length 0, but exits on a wrong magic number. Servers start new
logs at the same election, so two of them can be hit together.

| Option | Result |
|---|---|
| Treat the disk as lost and copy from the leader | With two such servers there is no leader |
| Delete any newest log that does not parse | A damaged header would discard acknowledged transactions, and the server would vote without them |
| **Delete newest logs that have only zeros after the header** | Chosen. An acknowledgement follows the sync, so such a file never held an acknowledged transaction |

Two cases remain. A disk that zeroes a whole synced file is indistinguishable. A torn transaction that fails its checksum
cannot be told from a damaged acknowledged one, so that server still exits.

Reading ZooKeeper's source for this showed that it does not sync the directory after creating a log or renaming an epoch
file. Both are synced now; no test cuts power there. A zero-filled `myid` also stopped the start. The directory is
locked, because a second process could otherwise delete a log that the first had just created.

systemd's default gives up after five starts in 10 s. The units now restart indefinitely, also after a configuration error,
since a certificate or a mount may arrive late. Only a superseded node stays down.

## Access control

| Scheme | Result |
|---|---|
| `x509`, listing the nodes | Every new node or operator needs an ACL change on every znode first |
| `ip` | Addresses change |
| `digest` of the cluster id | Every client knows it, and `node format` reads it from ZooKeeper |
| **`digest` of a secret file** | Chosen. Works on any ensemble |

No default secret is possible. A chroot path is the documented way to share an ensemble, so it is refused without a
secret. Sharing without a chroot is detected from other top-level znodes and reported. ACLs are not inherited, so each
starting node walks the tree once, parents first. Setting an ACL does not change a znode's data version, so concurrent
compare-and-set operations are unaffected.

## Monitoring

All servers were down for 150 s without a metric or an alert. A session alone would also miss one stopped server, after
which the next zone loss ends the quorum.

| Option | Result |
|---|---|
| A metrics port on each server | Another port and scrape job, invisible to `cluster health`, and absent on other ensembles |
| A session per server | Immediate, but shows no renewed certificate or reload failure |
| **Nodes poll `mntr` or `srvr`** | Chosen. One connection yields the quorum state, the certificate and the reload gauge |

At 300 nodes a 2 s interval would be 150 handshakes per second on each server, so the interval grows by 50 ms per
connection to the ensemble. That bounds it near 20, and the status is then up to 15 s old. Both figures are computed, not
measured.

Every earlier alert needed a series to exist. `absent(up)` covers losing all targets, and comparing the count of targets
with the registered nodes covers losing some.

## A server that never votes again

`RollbackIT` failed once with one server unavailable for three minutes. The machine had just run out of memory, so the first guess was a killed process. But the server was alive. ZooKeeper 3.9.6
reads its `leader` field twice when a vote arrives, and the leader had resigned in between. The thread that receives votes died of a `NullPointerException`, which ZooKeeper only logs.
The server then looked for a leader for ever, and one more zone's loss would have ended the ensemble's quorum.

| Option | Assessment |
|---|---|
| Exit on an uncaught exception | Needs a supervisor |
| Never clear the field | ZooKeeper then takes a follower for a leader |
| **Restart the election when that thread dies** | Chosen. ZooKeeper does the same after a reconfiguration. `ElectionRestartTest` hangs without it |

An ensemble that was not started by `puffin zookeeper start` still has the race; `cluster health` reports such a server.
