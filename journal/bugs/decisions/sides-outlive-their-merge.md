# The first version of the sides of merges kept some too long, and missed others

**Found by** an independent test of [that change](../../retired-ids.md#an-id-that-survives-a-merge).

| how it showed | cause | fix |
| --- | --- | --- |
| In entities of 12,000, the notes outlived 2 of 4 revocations | Joined mentions were sampled too, so a small side had no note whose departure could end the merge | All of them are noted |
| After a restore or an upgrade, all ids of undone merges followed their first mentions again | The upgrade noted sides whose joined mentions had left. A restore runs it on any export without sides | It ends as an epoch does: an id without a joined mention has no sides, [unless that was erased](../upgrades/upgrade-drops-sides-after-an-erasure.md) |
| The upgrade missed 16 of 16 revoked merges that a second one still held together | It asked for the mentions' present constraints | It asks the log when the subjects of each `same`, revoked or not, came together |

**Test.** `large-entity-never-ends-a-merge` and `restore-revives-an-undone-merge`. `upgrade-revives-an-undone-merge` and `upgrade-misses-a-logged-merge` need version 0.2.0.

**Cost.** A `same` on two mentions that merges entities now visits every mention of the result.
