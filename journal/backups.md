# Backups copy the service's own files

## The problem

The only backup was an export: all mentions as text each time, and a rebuild of every table on the way back. It lacked the users, the feed of changes, and every later erasure.
Many entries of this journal tell of an export that replaced a better one.

## Decisions

The alternatives were reasoned about, and not built.

**Segments are copied byte for byte, of all families.** The record alone is about 40% of the bytes, but the rebuild is nearly all of an export's restore. The price is that a restored service takes on the backup's shards.

**The backup runs beside the epochs,** in the shard servers. As a stage it would hold up every epoch for as long as the target is slow. Its pin is in the distributor's memory.
A pin in the manifest would cost two epochs for each backup, and a successor does better to begin from the newest snapshot, with the files that are there.

**A target has one owner, and points are only added.** The owner is a random number, the history, and for `serve` its folder. So no rule has to compare two backups and guess which is better. That proved too little: see [the catalog](backup-catalog.md).

**The users and the trail belong to no point,** and follow within seconds. The trail has every erasure and revocation already, so a restore to any time reads them there. Waiting for the target in each erasure would close the last seconds, but then a bucket could stop erasures.

**The replayed log is blobs of the restored epoch.** Appending it to the new service's log was simpler, but an abort would have left those mentions behind, without the restrictions.

**A restore is a submission like an export's,** so it inherits the claim, the abort and the staged trail, with their fixes.

**Personal tokens work under the new secret,** if they did under the old. Otherwise the backup alone would not bring the analysts back.

**A backup from before a purge stays if it cannot be replaced.** It may be the only one, so an alert leaves that choice to the operator.

## Measured

`bench/backup`, on a machine with a load of 60 to 130, so CPU time is compared. [The guide](#the-cost-of-a-backup) has the method.

| | seed 41, a folder | seed 42, SeaweedFS |
| --- | --- | --- |
| first backup | 434 MB | 431 MB |
| after a day: mean, worst | 6.9%, 8.8% | 7.2%, 10.5% |
| restore of 1.3 million, core-seconds | 4.9, 5.0, 5.5 | stopped at the first fault below |
| the same from an export | 162, 164, 142 | |

Ten days include no merge of the whole base, so a longer mean will be higher. A purge or a refit rewrites most files.
On 600,000 mentions, 14 days took turns without backups and with one every second. The service's CPU time for a day was 3.3 to 4.3 s without (median 3.7), and 3.3 to 6.4 s with (4.6). So very short intervals do cost.

## What went wrong

- **The restored score was not the backup's.** The second run's own check failed, after all tests had passed. A large day leaves its last probes to the next epoch although it is settled, and the restored epoch took them up.
  With 60,000 mentions and days of 6,000, two of three restores gained score. That epoch is now of the kind `Restored`, which resumes no search.
- **A corrected table lost to the restored rows.** A row keeps the number of its load, which an export drops, and the new service counted from 1. Loads now add the offset that decisions had.
- **A salvage passed over a backup that was out of reach,** and gave up mentions that it had. It now waits.
- **A refusal of `--time` named a time that was itself refused.** `RestorePlanTest` found that.
- **An old copy of a service would have been refused only until its counters had passed the backup's.** Each target now has the number of the last point that the service wrote there.
- **Each backup listed the whole target and read every kept manifest.** By estimate that takes minutes at 4,000 shards. A schedule now does it hourly, and otherwise trusts the last manifest.

## The cost of a backup

`bench/backup` runs `coref serve` on three cores of a busy machine, with a million generated mentions and then ten days of 3%. Each backup waits for its day's merges.

| | |
| --- | --- |
| The first backup | 431 MB, and 3.3 core-seconds of the service, to S3 on loopback |
| The backup after a day | 7.2% of those bytes on average, and 10.5% at most. It takes 0.5 to 0.7 core-seconds, beside 8 to 10 for the day |
| A restore of 1.3 million mentions from a folder | 4.9 to 5.5 core-seconds, the command included. From an export it is 142 to 164 |
