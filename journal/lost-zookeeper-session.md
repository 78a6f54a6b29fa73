# A node reported no ZooKeeper session although it had one

Topic: membership. Date: 2027-01-10. Result: A race in Curator left its connection flag false. The connection state now belongs to each handle, and Curator is only a test dependency.

## Problem

The gateway's conformance suite paused two nodes with SIGSTOP. 120 s after their resumption, health still said that one of them had no ZooKeeper session. The run kept no logs.

*Wrong guess:* a ZooKeeper server was stuck in an election. The suite pauses only the storage nodes, and health named no server.

## Cause

Curator 5.9.0 has one connection flag for all of its successive ZooKeeper handles, and each handle has its own event thread. For an `Expired` event, that thread reads the flag, creates the next handle, and then writes false if it had read true.
If it is descheduled in between, the next handle connects and writes true first. The flag then stays false until the next disconnection. Curator's state is `LOST`, in which it starts no further session.

The thread reads true only if no `Disconnected` event came first. That is the case after a pause of more than 4/3 of the session timeout, where ZooKeeper's client expires the session by itself.

Requests still succeeded, because they use the handle directly. But the node refused to record joins, health stayed red, and Curator's background operations, which restore the watches, wait for the flag.

## Reproduction

| Set-up, on a loaded machine | Stuck |
|---|---|
| Two clusters of three nodes, each on two cores, at first with two busy loops. All nodes pause for 0.5 to 9 s | 3 of 145 cycles, with the same health message. A later pause of 1 s did not end it. The thread dump shows an idle, connected client |
| 50 stores in one JVM, which pauses for 4.3 s | 1 of 500 expiries. That store could still read. Later runs had 0 of 4,000 |
| 20 stores with injected expiries | 11 of 1,840 |
| The same, with a log line in Curator where an `Expired` event overwrites true | 6 of 3,580, and exactly 6 such lines |

## Options

| Option | Assessment |
|---|---|
| Report the handle's state instead of the flag | Health would pass while the watches stay lost |
| Reset Curator when its flag and the handle disagree | A third timer beside Curator's two repairs of similar races (CURATOR-525 and CURATOR-561). CURATOR-639 reports one more |
| **Replace handles ourselves** | Curator did only that and two watches here. `ZooKeeperSession` has about 200 lines, and three jars leave the distribution |

No state is shared between handles, so a late event of a replaced one changes nothing. A timer replaces a handle that is closed, so a lost event or a failed attempt costs 100 ms.

The timer also replaces a handle that has been disconnected for the session timeout, as Curator did. The client's own timeout is not enough: each accepted TCP connection restarts it, and a restored server accepts the connection before it refuses a client that has seen a later zxid.
A handle that has never connected is kept. It has no stale state, and replacing it could abort a slow name resolution forever.

## Tests

With the fix, two clusters passed all 499 pause cycles, without the busy loops. In 235 of those, two nodes and up to three ZooKeeper servers paused together. The slowest recovery took 15 s.

With Curator behind the same interface, three tests of `ZooKeeperSessionTest` fail: the late event, the lost event, and, in two of three runs, 2,000 injected expiries.

*Wrong guess:* the last test first timed out with the fix too, and I suspected an injection into a handle that was still connecting. Its log showed that every session had connected.
The test's handles had SASL enabled, which makes a reverse DNS lookup before each connection. The product disables SASL.
