# Deleting a log whose appends are refused

Topic: client. Date: 2027-01-10. Result: After half of the operation timeout, `deleteLog` settles the refused appends by a recovery, and deletes the log without them.

`deleteLog` waited for the writer's pending appends. At a quota, at a log's limit and on full nodes those stay pending, so the call that frees space failed for lack of space.

| Option | Assessment |
|---|---|
| Nodes accept the appends of a writer that is deleting | The backlog can be as large as the client's memory, and the deletion may never follow. Any writer could bypass its quota |
| Delete at the committed end | Unsafe. A minority may store the next record, and a reader's relay can commit it (R7). The next writer would reuse its sequence |
| Open the log again, as the workaround did | It consumes an epoch, which may be the application's next fencing token |
| Fail at once and name the quota | True, but the log still cannot be deleted |
| **Recover the segment as in R29, and send nothing to the next one** | The recovery exists, keeps the epoch, and may use the nodes' reserve |

The recovery commits whatever tail it finds, and the deletion then waits for the consumers at that end, as before. The remaining appends are rejected once the deletion has committed. That is R29's case of R12: the old segment is sealed,
the new one has no record, and a clone finds an entry of another process. If the deletion fails, their outcome stays unknown.

A refusal can be brief, as at a rate quota, and an application that appends and then deletes expects its consumers to receive those records. So the appends get half of the timeout first.

The simulator's oracle took a successful deletion as proof that all accepted appends had committed, and failed the new test. It still does, unless a node has refused a record of that epoch as full. It then uses the writer's committed end, which the next open must confirm.
