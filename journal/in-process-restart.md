# Restarting within the process

2027-01-08

## Problem

When one zone was rolled back with its ZooKeeper server while another lagged, the nodes that saw the fork exited. The automatic rebuild needs every
node running, so without a supervisor the cluster stayed down, and the message asked for a manual rebuild.

## Decision

`NodeSupervisor` closes the server, reloads the configuration and starts a new incarnation, with a growing delay. Resetting the node's state in place was
rejected: every service would need a second way to stop, whereas a crash and a start are what the simulator already covers.

| Condition | Now |
|---|---|
| A fork; a rebuild that ended the incarnation; a disk behind its mark; a disk that must be copied | Restart |
| A failed write, or a file that was deleted or replaced | Restart. Writes bypass the page cache, so the replay sees what the device holds |
| A later owner of the disk mark | Read the cluster state, which tells a successor from another history |
| A read error at a restart | Repeat the restart |
| An unusable configuration at a restart | Wait. The configuration of the process's start could revive revoked rights |
| Removed, or started elsewhere | Exit. A restart would supersede the successor |
| Wrong cluster, zone or node; an unformatted directory; a failed first start; nodes of an older version | Exit. Each needs an operator |
| An unexpected exception, or no memory left | Exit. The JVM's state is unknown |

`verify faults` no longer restarts a node that exits after a metadata fault; such an exit fails the run.
