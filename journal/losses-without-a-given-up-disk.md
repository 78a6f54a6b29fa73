# Readers miss a loss that no given-up disk announces

Topic: recovery. Date: 2027-01-10. Result: KI-8 and KI-9 have two more triggers, after which a tail misses even the loss of a delivered record. Both are open.

Found by a model's review of the journal and the manual of 0.4.0. Both triggers are beyond the fault model.

- All disks of a partition are rolled back together with ZooKeeper, and the rebuild finds [a fork that looks lossless](cursors-after-a-lossless-fork.md). That design raised the history number, which was [reverted](history-numbers.md).
- `rebuild-metadata` runs on restored disks that precede the join of an unreachable node.

The review named `--accept-unreachable` as the second trigger, and a script with that option showed it until joins needed [zone witnesses](whole-zone-witnesses.md). Since then, two scripts whose unreachable nodes were members
both wait for `trust-disks` after the rebuild, which gives up a disk. The remaining script needs no option.

In the simulator, a running tail then delivers the lost record and the one after its replacement, without an error. A consumer skips the replacement after a late commit without a tag.

Cause: clients check their positions only when `GivenUpDisks.selectAffectedPartitions` finds a given-up disk in a new cluster state. Neither trigger shows one. Writers and standbys rely on the same signal, but were not tested.

Fix to try: treat every rebuild of the metadata as that signal. The late commit needs history numbers.

Test: `UnnoticedLossTest`.
