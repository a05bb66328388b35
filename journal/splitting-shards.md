# Splitting shards online

## The problem

The number of shards was fixed at the founding. A shard's work uses one core, and a default cluster had 20 shards, so it never resolved on more than 20 cores.
The only way to more was an export and a restore into a second cluster. Founding with thousands is no cure, since every small epoch pays for every shard.

## The design

A shard is a range of keys, and a manifest's entry already says for which keys a file counts. So a split is a function from one manifest to another, `Manifest.split`, and writes nothing.

| choice | taken | left |
| --- | --- | --- |
| When in the epoch | After it is built. The epoch runs on the placement and the memory limits that it would have had anyway, and its failures are judged as usual | Before it, as the other maintenance tasks do. Then the placement has to change before anything is published, and to change back after a failure |
| An epoch of its own | No: promise 5 gives each epoch to the mentions that wait | |
| The feed's cursor | Unchanged. The manifest lists the epochs that ended in a split, and a cursor has its last epoch, which gives the number of shards | A cursor that carries the number. It has no bits left, and the directories of old epochs would still not be found |
| The placement | One, for the newest number. A shard of any other snapshot is looked up by its first key | One for each number of shards in use |
| The other half of a shared file | Counts as garbage, which it is for a node that has only one half. So compaction replaces such files at its usual pace | Counting only the shard's part. A node would then keep the other half for good |
| Small shards | Are not split unasked below 200,000 mentions. A laptop with 32 threads would otherwise get 64 shards for a thousand mentions | |

## Traps

| where | what would have happened | test |
| --- | --- | --- |
| Compaction | It cuts a shard into 16 equal slices, and assumes that a file covers each wholly or not at all. A shard with an odd number of buckets, as with 3, 12 or 20 shards, has unequal halves, whose slices miss the old bounds. A merge then left out a file that it overlapped, so **deleted and replaced rows came back**. A trial with 8 and 512 shards had not shown it. Slices now follow the files' bounds | `SplitShardsTest` |
| Resident workers | They made their `Sharding` from the number of shards, and so took two key parts from 1,024 shards on, while queries took the manifest's one | `ResidentEpochsTest` |
| The feed | Its rows lie under each shard's first key, its lists are numbered by shard, and its directory lies on a shard that the epoch and the number choose | `SplitTest` |
| A salvage | It made lost redirects from the shard's own history, which a split leaves in the lower half. It also looked up a shard's number in older snapshots | `SalvageTest` |
| A purge | It counts the shards that it has written | `SplitTaskTest` |
| A refit's review, the idle search | Their slices are shares of each shard's keys. A split waits for the first, and restarts the pass of the second. Rescoring goes by hashes, and needs nothing | `SplitTaskTest`, for the review |
| Disk estimates | Those for a refit and for the idle search counted a shared file once for each shard | |
| `serve` | It divides one heap by the number of shards at its start. It now starts a new epoch loop after a split | |

Nothing had to change in the manifest's pages, which begin a new chain, or in the workers' caches and prepared merges, which go by files and keys.

## What was run

One run each, on three cores of a busy machine, so the times are upper bounds. How much faster a day gets on more machines was not measured here.

| run | outcome |
| --- | --- |
| `coref cluster split` on `serve` with 424,000 mentions | 1.5 s, with the command's own start |
| A base of 400,000 mentions that split by itself from 3 to 24 shards while it was loaded, and four days | `verify` passed. The score was within 0.001% of a run that was split once, after the second day, and the folder had 389 MB against 387 |
| `cases/clusters/split-survives-kills`: the distributor, its node, and all nodes, each killed within 0.8 s of a request | The splits came after 3, 7 and 42 s. No id, score or change differed |
| `cases/clusters/growth-under-load`: 4 to 8 nodes, 4 to 32 shards, a restart and two drains | None of 6,147 requests failed at all nodes. The longest wait of a mention was 19 s |
| `SPLITS=1 cases/promises/random-histories`, two seeds, 12 requests for a split among purges, refits and kills | No difference in 27,000 answers |
| `ResidentClusterTest`: an erasure and a purge after two splits | The name is in no decoded row or frame on any disk |
| A backup right after a split | It copied 3 KB of 4.9 MB. A restore after three splits had the same ids and the same feed |

## Left

- `keyParts` stays as it was founded, so a cluster that grows from 20 to 4,000 shards keeps each word's names under one key. Raising it needs a rebuild of the query index.
- Shards are never merged.
