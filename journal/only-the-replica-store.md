# The replica store becomes the only one

[The store](replica-store.md) had been built beside the ledgers, behind a setting. Two stores doubled every question about faults, and the default one could not reach the target's size. So the setting went, with all that wrote a blob as a ledger.

## What was wrong with it

| bug | found by | mended by | lost |
| --- | --- | --- | --- |
| Nobody repaired or counted the files of an unpublished epoch. Disks that were replaced one by one, each at the full margin, could leave a long epoch with no copy, and it was published | A second reader | `UnpublishedCopies`, before the publish | Telling the nodes of each pass's files: rebuilds, purges and restores would each have had to report theirs. Failing the epoch for any missing copy: among 1,000 nodes an hour's epoch would never end |
| A ledger whose bookies were replaced in mid-write is whole on none. Its holes outvoted its data once the ledger was gone | Reading | A second merge, in which zeros get no vote | Reading such files through their ledgers first. The holders of the parts refuse a second file with that id |
| A node that had missed the upgrade could log in, find its ledgers gone, and delete its files | The second reader | Another SASL password | |
| So could an old release on an upgraded folder without the file `format` | Reading | A second line in `bookie/cluster-id`, which every old bookie refuses | Raising the record's version, which rewrites the record and still rests on `format` |
| The status showed the full margin with one copy of a file that only older snapshots name. A new owner's first try comes before the holders have reported it, and one failure took it out of the count | `anOldDiskMakesNoQuorumAndIsRefilled`, on its first run with this store | It counts until it has failed for 15 s | |
| A publish no longer checked that its new model was registered | `aWriteThatIsLostBeforeItsThirdDiskIsNotConfirmed`, likewise | The check is back | |

The last two show that the tests of the storage should have run on both stores from the start. They had not, since their nodes have no distributor. `ReplicaLeaderMain` now stands in for it.

**A file that two shards share** after a split changes its owners with no new plan, when one half stops naming it. The argument for deleting a surplus copy rested on the plan alone.
It holds again if *all* owners of all sharing shards vouch: later epochs name fewer of a file's keys and never others, so those who keep it to the end are always among them.

## What stays of the ledgers

A bookie still replays and reads an old blob's entries, since a killed cluster may have them only in its journals. It no longer repairs, moves or counts them: the files are the replica store's from the first start.
So neither a starting bookie nor the status lists more than the log's streams.

## The distributor's memory

Made-up manifests of 4,000 shards with 120 files each, and 120 retained epochs that replace three on every shard: 1.9 million files. Three runs each, in turn, on a busy machine.

| | before | after |
| --- | --- | --- |
| the collector's entries, MB | 237 | 153 |
| the lists for the nodes, of which two are alive during an update, MB | 114 | 56 |
| CPU to take in an epoch, ms | 14, 17, 16 | 42, 43, 42 |
| CPU to make the lists, ms | 528, 450, 627 | 1,255, 1,773, 1,247 |

A node of 4 GiB gives the distributor 737 MB, so memory was the nearer limit, and both steps run beside the epochs. We guess that open addressing misses the cache where `HashMap` kept consecutive ids together.
A linked map cost 30 MB more and was no faster. This memory still grows with the cluster's files: only a collector on each node would end that.

A worker is sent only its own shards' stacks, and a row's leader its row's. The 7 MB of an attempt are the sum over all nodes, so nothing was changed there.

## Requests

An ingest request still [shares a write of a znode](log-writers.md), and logged searches [still go to znodes](reads-from-registers.md#logged-searches), for the reasons given there.
A write of the trail took five transactions for each 16 KiB. It now takes two for up to 256 KiB: each barrier goes with its write, and the first is left out while writes follow each other.

Twelve clients with a personal token looked up mentions for 20 s, beside a feed of ten requests a second, on three nodes. Six busy cores ran two clusters at once, so the times say least.

| logged reads | before | after |
| --- | --- | --- |
| transactions a query, with the feed's | 2.9, 2.9, 2.9 | 1.3, 1.5, 1.4 |
| median, ms | 262, 268, 239 | 62, 187, 128 |
| transactions a second | 86, 87, 104 | 195, 60, 84 |

So with `log_searches` on, the aim of 100 transactions a second is **missed**: the three writers go as fast as ZooKeeper lets them. Pacing them would meet it, but would hold a client that asks in sequence to ten queries a second.

## 4,000 shards

`bench/small-epochs/run` with 4,000 shards on three nodes, 50,000 mentions, and a feed of 100 a second for 60 s. In that minute 24 clients also looked up mentions, unlogged. Two seeds, on the same busy cores.

| | |
| --- | --- |
| queries a second, none of which failed | 2,385; 1,814 |
| ZooKeeper's transactions until the feed was published | 883 in 132 s; 889 in 151 s |
| of those, positions of the log, in the first run | 603, one for each request |
| an epoch, s | 27 to 49; 37 to 54 |

A run before these two **failed**: after four epochs the shard servers had used up their 20,000 descriptors, and stayed useless. Each holds 2,667 shards, and kept every file open.
Now a small file is read into memory once half of the descriptors are taken. Closing idle files and opening them again would cover large ones too, but a reader relies on a deleted file staying readable.

## The gate

Each case ran once. Ten on salvage, purges and damaged bookies ran before the ledger store was deleted, and the project's other cases on loss that start a cluster ran after it. All held; `former-bookie` judges nothing on this store.
The migration held, with all nodes killed during it, from the last release with 3 and with 1,024 shards, and from the build before this change. `cluster-upgrade` held too. The second reader's runs of the checker found no violation.

Not tried: more than 32 nodes, where models are relayed, and the migration of a *cluster* older than format `5.5.31`.

**Run again after [the shared commits](one-commit-for-all-streams.md).** Once three nodes had become six, `replicas-follow-the-nodes` found 1.01 times the mean of bytes on the fullest, and exactly three copies of all 37 files.
With 150,000 mentions, the first three had gone from 176 to 114 MB when we stopped looking, within a minute of the shards' move. 500 unlogged searches passed with 48 transactions in all.
The distributor's memory still grows with the cluster's files, and faster epochs retain more of them.
