Superseded by [rebuild-descent-and-order](rebuild-descent-and-order.md): the promise is durable, and every rebuild asks for it.

# A node promises a rebuild to accept no later state

2027-01-09

## Problem

In seed 72067054 on 98d644d5, a consumer's drop was acknowledged and then undone. Node b0 wrote state 15, and the metadata store was restored. The node refused the store and answered the automatic rebuild's
query with state 14. The acknowledgement of its write arrived after that, and all five peers fetched state 15 from it. The rebuild used state 14, and a rebuilt state supersedes every earlier one.

The query was the first phase of a consensus round without its promise. A lost state can also hold a membership, so the same sequence could undo a join.

## Attempts

Two reviews by readers who had not written the code reproduced each gap with a test.

| Design | What remained |
|---|---|
| Ignore the acknowledgements and notifications of a refused store | The command also rebuilds from nodes that do not refuse the store yet |
| After every query, ignore the store's responses to earlier requests (8f58396b) | Nodes fetched an unreachable node's state during the query's timeout (5 of 5 seeds). A starting node had no guard (2 of 5). A retained notification was applied later. Peers' polls use the same query, so with reads of 410 ms and a poll every 400 ms, a node accepted no state for ten minutes |
| The first design, and a separate `PrepareRebuild` that also stops peers' states and starts (9e2f85dd) | A store that was erased, returned and was erased again served one read that ended a reported refusal (10 of 10). `--yes` failed if a node started between the two queries (3 of 3) |
| **The same, and the end of a refusal needs a second read** | No sequence is known |

A promise that expires was rejected, because its safety would depend on a time limit for the command's write.

## Decision

If every node refuses the store, that refusal is the promise, so an automatic rebuild is unchanged. Otherwise the command repeats its queries with `PrepareRebuild`, after any confirmation. A preview, or a run against a current store, binds no node.
The promise ends with a later read that yields an acceptable state. While a node is unreachable, the command therefore also refuses if a serving node would still accept the outdated store.

**Cost:** a node that has promised follows neither its peers nor a finished rebuild until it reaches ZooKeeper. `PrepareRebuild` needs the `admin` right for that reason.

Removing any one of the seven guards of 9e2f85dd fails a test in `RebuildRaceTest`, `NodeStartupTest` or `BatchingClusterStateStoreTest`. An eighth was redundant and is deleted.
