# Input that ended a node

2027-01-08

An exception that escapes a task stops the node, which is right for a broken invariant. A `JOIN_READ` for a missing partition did so too, because
its handler was deferred beyond the dispatcher's catch. Catching `InvalidRequestException` around every task was rejected: the same lookup
fails for the node's own inconsistent state, after which it must not continue. Input is checked where it arrives instead.

The earlier random test knew only client requests. `FaultyPeerTest` generates every request from its record components, and mutates one value in one of
eight messages between nodes that restart and repair. On the code of 0.2.0, 266 of 300 runs ended a node. With the first cause fixed, 300 mutation runs showed:

| Input | Runs |
|---|---|
| A metadata log's state with a position but no entry | 18 |
| A peer's copy of the cluster state in an unknown format | 15 |
| A page of replicas that is empty but announces more | 9 |
| A page with a replica of another partition | 6 |

Files had the same fault through `OutOfMemoryError`, since a node reads its configuration and certificates whole every few seconds. They are
now limited to 4 MiB. A YAML file of that size can still have two million values, so their number is limited too.
