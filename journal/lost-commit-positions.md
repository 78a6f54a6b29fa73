# A closed segment whose commit position no replica knows

Seeds 5051335 and 5083244 failed `PROGRESS` on 375abb32: a committed record stayed in two zones for good, while the cluster reported
itself repaired. No answer was wrong, because readers take a closed segment's end from the metadata entry.

Both traces show the same steps. In the first:

1. Zones A and B store record 5 and the writer commits it. C misses the record. Only B receives the commit notice.
2. An opener seals all three zones. None is beyond B's commit position, so it omits the marker (R9) and closes the segment at 6.
3. B's voter is replaced before anti-entropy runs. The joiner reads A and C, which are sufficient, and both say that the commit is 5.
4. A and the new B relay record 5 as an uncommitted tail. C refuses, because it has promised the next epoch.

The cause is the omitted marker. A marker puts the final position on a quorum in the promised epoch, so a relay can always prove it
again. Without one, the only evidence on the segment's replicas is a commit position, which is neither retried nor synced nor held by
a quorum. A power loss, a lost disk or a join can each remove it. A second opener that seals the segment after a committed marker has
the same effect, so making the marker unconditional would not remove the kind.

| Option | Result |
|---|---|
| Send a marker unless a quorum knows the commit position | Not built. Commit positions are not synced, so a power loss still removes them |
| Let a join wait for the last voter of its own zone | Not built. That disk may be gone |
| The opener sends the commit position if a voter lacks it | Built. It costs nothing for an idle log and closes the usual window at once, but the notice can be lost |
| Nodes take the commit position from the metadata entry | Built, in `OrphanCollector`, which already reads each log's entry in a cycle. The entry is the durable record of the end, and a closed segment's end is final even if the entry is uncommitted |

The collector also applies the commit position that a truncation point implies for the open segment. Without it, a replica whose commit
position is behind could not trim.

`RepairScenarioTest` has one scenario for each change. Both fail in 5 of 5 seeds without it.
