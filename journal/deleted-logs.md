# The memory of deleted logs

## Problem

A deleted log kept its metadata replica: 460 bytes of heap on one node per zone, also after a restart. That replica holds the
promised epoch, the next sequence and the outcomes of earlier appends, so the guarantees need it.

## Options

Only the last was built; the other figures are computed.

| Option | Assessment |
|---|---|
| Forget the replica after some tombstone generations | A recreated log would repeat epochs and sequences |
| Forget it, and keep the greatest epoch and sequence per partition | A name that was never used would no longer start at sequence 0 or accept epoch 1. Outcomes must also stay for a day, so a million deletions in an hour would still be in memory |
| The same, with a Bloom filter of deleted names | A false positive breaks the same guarantee, and the filter grows |
| Pack deleted replicas into byte arrays | About 100 bytes each |
| Sorted runs in files of their own, with a filter and a sparse index | Exact. Needs a new stream, manifest entries, merges, a scrub and file checks. A damaged run is lost protocol state, so one bad sector costs the node its membership |
| **Sorted pages that are ordinary records of the store** | Exact, and the store does not change |

Two observations made the last option small.

- The store already keeps records on disk with bounded memory, verifies, scrubs and compacts them, and orders their writes with
  state changes. A page is the only record of a private log. Writing the page and then removing the replicas needs no fsync in
  between and no manifest, because a crash keeps a prefix of the writes.
- Only a *committed* deletion without a later promise is evicted. A page therefore holds nothing that only this node knows, and it can
  be restored like any record. The first plan marked the member lost instead. Then a passing read error in one zone and a dead disk in another
  would have stopped live logs for the sake of deleted ones.

## Safety of R24

1. **A member's state never goes back.** It is the replica in memory, or else the page's. A replica is removed only after a page write
   that contains it, and is created again only from the loaded page. A split writes its pieces in ascending order, and a page covers the names between
   its predecessor's last name and its own, so every prefix of the writes covers each name.
2. **Not loaded is not absent.** Every client request passes one admission check, which returns the state to memory or refuses
   to vote. Status and seal requests wait for the read, which is a message delay. All other lookups throw if the page is not loaded.
3. **Joins see everything.** A source merges memory and page for one range of names in one task, so it cannot miss a state that moves between
   them. A joiner whose disk is not trusted stores the sources' states over its pages and only then drops those.
4. **Repair loses nothing.** Each state in the page was committed before the repair began. Sources that are sufficient with this zone counted as lost,
   all at this node's generation, intersect the quorum that committed it or the joins since. The node's own later promises are in memory, and stay.
   *The first version was wrong here:* it counted the zone as lost after a read error too. Seed 3011399 then replaced an intact page by the older states of a
   stale zone and a rolled-back one. After a read error the sources must be sufficient as they are, which takes a continuous source in each of this
   zone's quorums. Otherwise the repair, and the joins that need the page, wait until it is readable or the disk is replaced, as they do for an unreadable tail.

Peer synchronization sends only replicas in memory. Safety never rested on it. A voter that has missed a deletion sends its
older state, and the receiver then returns its own to memory and to the exchange.

The seeds draw batches of one or two logs, pages from one entry up, and a cache of one page. The oracle derives each member's state from
replicas and pages, after crashes, rollbacks and clones too. `DeletedLogScenarioTest` covers many pages.

## Measurement

`bench/run-endurance deleted-logs`: three nodes on a shared 32-core machine at load averages of 20 to 80, unordered names of 45 bytes,
10,000 to 14,000 logs a second. Each sample follows the expiry of the segments' tombstones. The first column is computed from 460 bytes per log.

| Live heap, MB | Before | First run | Second run |
|---|---|---|---|
| Empty | 12 | 12 | 12 |
| 300,000 deleted logs | 150 | 33 | 31 |
| 1,000,000 | 472 | 51 | 55 |
| 1,000,000, after SIGKILL and restart | 472 | 28 | 30 |
| Seconds until that restart is ready | not measured | 54 | 7.5 |

11,000 to 17,000 replicas stay in memory at either size, and the pages take 93 bytes of disk per log. The 25 MB that a restart frees were not
attributed; probably they are tables that grew for the peak of the tombstones and do not shrink.

*Wrong guess:* that scanning a page of 32 KiB is cheap enough. A join looks each log up twice. The second run bisects the page, and its joins
yield by time instead of by count. Page rewrites raise the disk writes from 1.1 kB per log for the first 300,000 to between 2.4 and 2.9 kB for the rest.

## Limits

- A page costs one log of the store in memory, so the heap still grows by a few bytes per deleted log.
- A join holds its sources' states of one partition in memory, deleted logs included, for up to 128 partitions at once.
- A name whose last open failed keeps a promise that may exist on one node only, and stays in memory like an undeleted log.
  The limit of one replica per 1.5 KiB of heap therefore remains: it stops a client that creates logs and never deletes them.
