# A recovered node stayed slow

Topic: membership. Date: 2027-01-10. Result: A node that has a normal latency under a normal load loses its `SLOW` condition after about 6 s, instead of 120 s.

## Problem

Two testers (models) saw `NODE_SLOW` for 60 to 166 s after CPU starvation, with a message that named latencies of 1.8 and 5.2 ms, below the limit of 10 ms.

`OutlierDetector` kept its verdict for 120 s after the last slow tick of a node with a fast disk. That is deliberate: writers leave such a node, and without load a lack of CPU time does not show. But the verdict also
stayed when the node had as much load as the others, as the only node of a zone has, and when no node had load.

## Options

| Option | Result |
|---|---|
| A shorter fixed period | Not built. Writers would return to a node that is starved only under load, which `writersDoNotReturnToANodeThatIsStarvedOnlyUnderLoad` forbids |
| Compare with the node's own rate when it lagged | Not built. After the end of an overload, that rate never returns |
| **End the verdict after 5.6 s of normal latency at half of the mean write rate or more** (chosen) | `LaggingNodeTest.clearsSlowConditionOfRecoveredNodeThatWritesAsMuchAsTheOthers` failed before, and passes with a loaded and an idle cluster |

The mean is used because the median is 0 when a few writers with affinity leave most nodes idle.

## What remains

A node that was replaced in a cluster with load still stays `SLOW` for 120 s, because nothing shows that it has recovered. The health message and the manual now say so.
