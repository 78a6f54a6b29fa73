# Quotas by log prefix

Topic: capacity. Date: 2027-01-10. Result: Each node limits a prefix's space, logs and rate by itself, and refuses like a full node.

## Problem

In a trial by a model that acted as a customer, one team had a limit of 8 MiB per log, wrote 31 logs, filled all nodes and stopped the ledger. Nothing limited a rate, and no metric said who used what.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Scope | Each node. The keys say so. What a quota protects is a node's disk, heap and bandwidth, and no node waits for another | A total for the cluster needs an exchange among all nodes of a zone. Extrapolating one node's count of logs would refuse early, and by chance for small limits |
| Overlapping prefixes | The longest applies, as for the limits per log. The empty prefix is then a pool for everyone else | Nested quotas need several accounts per append, and cannot exempt the ledger from a general one |
| Excess rate | A refusal, which the client already handles per log | Delayed acknowledgements. A frame mixes logs, so they would delay a client's other prefixes |
| Accounting | Each replica remembers its charge. A write adds the difference, and a slow pass corrects the store's estimates | A scan alone reacts too late on small nodes. Writes alone drift, because the store corrects sizes after a trim |
| The logs of owner groups | The empty prefix excludes them, as for consumers. At first it covered them, and a tester (a model) stopped the ledger's heartbeats by filling an unrelated log | Charging a snapshot to its log's quota would keep a group at its quota from freeing space |
| Repair | Ignores quotas | Otherwise a team at its quota would keep health failing and block decommissions, and its records would lack a copy |

To the protocol a refusal is a full node, so no outcome depends on a quota, and relays, takeovers and truncations need no new rule. The cause travels in an optional field of the response, which earlier releases skip.

**Logs.** Counting only stored entries lets a burst of opens pass together. Counting every promise leaves the refused opens on different nodes for good, and they then block each other.
A seal therefore reserves a log for 10 s, until its entry arrives. A node that has missed a log's creation refuses its takeover at the limit, until repair has copied the entry.

**Rate.** Voters see the same frames, but each has its own bucket. If they resumed at the first free byte, each would accept other entries and leave gaps for repair. So a refusal lasts until a tenth of a second's bytes is free.
`QuotaScenarioTest` offers 12 times the rate for 20 s, and requires 95% to 120% of the quota, which includes the first second's burst. The other threshold was not measured.

## Cost

Without quotas, one test per frame. With them, one lookup of the replica per entry, before and after the write; that was not measured. Each replica has 12 more bytes.

## Simulation

A fifth of the random seeds have one quota during their faults. The oracle's rules are unchanged.
