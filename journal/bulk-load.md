# Loading a base in one epoch

**This [has been removed](bugs/refits/bulk-load-holds-epochs.md).**

**The problem.** A node should load its 3 million mentions in 12 minutes. Eight nodes took 19, and 32 took 33 and then 20 more for a refit. An ordinary load has two costs that resolving a file does not have.
Each of its fifteen epochs is a random share of the corpus, so it finds, reads and rewrites entities that earlier epochs wrote. And its first model has seen a fifteenth, so it
[has to end in a refit](loading-a-base.md#why-the-refit-is-back). Both come from resolving mentions before the others have arrived.

## Options

| | |
| --- | --- |
| Larger epochs of random mentions | Weighed on paper. A task's memory bounds a pass, and random passes rewrite as much as epochs do |
| `resolve --spark`, and restore its result | Weighed on paper. It needs the files on shared storage, and a Spark with memory for the whole corpus |
| **Acknowledge the whole load, and take it in passes by name** | Built (`e438bfb3`), as `--set bulk-load=on` |

## What we built

- **Gateways sort each request by a hash of the name,** into 16 entries of the log. An entry's number tells its partition, so a pass reads only its own entries. That is only an optimization: any entry may hold any mentions.
- **One epoch takes the load in passes by name.** Most of an entity's mentions meet in one pass, and it is written once. Passes are the mechanism that large cuts had already, so the cut, the publication and promises 2 to 4 are untouched.
- **The model is fitted to the whole load** while that is still in the log (`8fddf1ed`). A fit to the first pass would see only some names.
- **A pass is no surge of its names** (`053d4a71`), although it brings all of their mentions at once. Otherwise it would [amend the model](values-that-turn-common.md).

## What it gains

Three nodes on one machine, each pinned to one core, with 4 GiB and a disk of 8 GiB of its own. The machine is a 32-core AMD EPYC VM that did much other work, so CPU time says more than wall time. One run each.

    coref bench --nodes 3 --cores 1 --memory 4096 --shards 12 --first-cpu 29 --mentions 9000000 --days 2 --seed 1801 --queries 30 --no-verify --set bulk-load=on

| | ordinary (with `7ab7778c`) | bulk (with `6db3d87d`) |
| --- | --- | --- |
| until a snapshot holds all, seconds | 760 | 710 |
| until it is settled | 1,237 | **710** |
| CPU-seconds | 3,031 | **1,770** |
| the longest epoch, seconds | 86 | 446 |
| the fullest disk, MiB | 5,970 | 4,975 |
| B-cubed precision and recall, of a sample after two days | .9717, .9532 | .9702, .9497 |
| recall lost to the search | .012 | .015 |

**We expected the passes to be the gain, and it is the refit that is saved.** A pass by name took about 50 s for a million mentions, and a late ordinary epoch about 75. But most of that is lost again:
the feed has to arrive first, and the first pass fits a second model and rescores the first epoch. A refit also searches every entity once more, which is our guess at why the ordinary load ends a little better.

On real nodes of one core (`820cea6f`, one run each; [the runs](earlier-runs-of-the-main-job.md#on-real-nodes)), 32 nodes loaded 96 million in **22.1 minutes**, against 33 and a refit of 20. Eight loaded 24 million in 21.6, against 19.2 for an
ordinary load that kept its first model, on a network that was then less busy. Alone on their network, at `57dfe437`, eight took 18.5. **The aim of 12 is missed.** Of the 32 nodes' time, 194 s were the first epoch, 966 the long one (257 for the fit and the first pass, and 110 to 132 for each other),
and 126 the 7 million that the disks' reserve had kept out. An executor got 0.45 of its core, and the machines were idle for over a quarter of the time.

## Faults

We killed processes in loads of 2.25 million on three nodes with disks of 2,350 MiB, which is a quarter of a real node each (`--shards 3 --days 3 --quality`). Both runs passed `verify` and the quality gate.
[The checker](checks-of-0.1.0.md) has its own, smaller bulk loads. Reading the code and these runs found three flaws:

1. **A new distributor left its predecessor's passes on the disks** until its own epoch was published, or an attempt failed. After one kill in the sixth pass of seven (seed 1802) the fullest disk reached 1,826 MiB, and a second kill would have left no room.
   It now deletes them first (`d6984b44`). With two such kills, and then an executor's (seed 1803), the peak was 1,238. The lost executor cost about 10 s; each lost distributor cost all passes so far.
2. **A gateway that restarted took its share of the disks again,** since it counts only what it has acknowledged itself. It now deducts its part of what was waiting when it started (`6db3d87d`).
3. **A slow start could cost the load its fit.** If the first epoch was small, the second could be cut at two epochs' worth, and then the corpus was too large to rescore at once. That cut now waits for the feeds too (`820cea6f`).

## Why it is not the default

- It reserves 2 KiB of disk for a mention, where an ordinary epoch reserves 10. Our mentions need about 1.3. Records that need more than 2 would be acknowledged and then not be resolved until nodes are added, and promise 5 should not rest on an estimate unless an operator chooses that.
- No snapshot comes for many minutes, and a lost distributor repeats them all.
- Feeds that bring under 5,000 mentions a second for each node of four shards are not waited for. Such a load may go on as an ordinary one, and end in a refit.

**Not tried.** Publishing each pass would need a cut that names partitions, and not only positions. Skipping the first epoch would save a fit and a rescoring. But that epoch is also what lets a backlog
build up: without it, one pause of the feeds would cut the load too early.
