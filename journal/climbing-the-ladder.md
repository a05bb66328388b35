# Climbing the ladder

Most of this is the first climb. [The second](#the-second-climb) has overtaken its figures, and its bugs are mended.

**The question.** Does the design that works on eight nodes work on hundreds, at 3 million mentions each? We ran 8, 32 and 128 nodes in one
afternoon, with [the ladder's scripts](../bench/ladder/README.md). [The figures](earlier-runs-of-the-main-job.md#on-real-nodes) and
[every run](../bench/results/scale.csv) are kept with the benchmarks; this is what we learned. We did not run 300.

The machines were one-core AMD EPYC VMs. Their network is a mesh of tunnels that uses the same core, and with about 240 of them up,
the work outside our processes took a fifth to a third of it. The hosts took up to another fifth, unevenly. All runs are single, and most ran
side by side, so a difference of a third between two groups of nodes may be the machines'.

## Checking without one large machine

`verify` already worked in slices. Evaluating did not: it held 16 bytes a mention in one process. B-cubed precision is a sum over predicted
entities, and recall one over true entities, so each machine now deals its lines twice, by either, and the sums are added
(`SharedEvaluation`). We did not sample: the exact count is also the proof that no acknowledged mention is missing. The slice of
mentions that a day *touched* would need a second exchange, and is left out.

Several clients need a barrier between days. They have one already: no snapshot holds the day until all have sent their parts.

## What we expected to break, and did not

We spent the first hour [removing squares](squares-without-cells.md). After that, 128 nodes founded a cluster and ran epochs at the first try.
Neither ZooKeeper's leader nor the distributor used half a core. So we cannot say which of those changes 128 nodes needed: we did not run without them.

## What did

1. **The log was cut too early.** At 128 nodes the clients needed longer than the 8 s that the distributor waits for a burst, and an epoch began with a
   third of the backlog. It now waits longer while mentions come faster than epochs could resolve them (`Bursts`).
2. **Two hops are wrong for large mail.** The stage after 17 GB of offers took 27 s on 128 nodes, and 9 s for as much on each of 8. A shard's mail now goes
   [in one hop when it is large](one-exchange.md). That came after our runs began, and is not in their figures.
3. **Loading costs more with every epoch.** An epoch takes at most 200,000 mentions a node, and rewrites rows all over the corpus: 0.6 KB for each
   new mention in an early epoch, 2 to 3 KB in a late one. Writing is a third of the time. As the disks fill, epochs shrink, which makes that worse.
   Then the corpus has outgrown its model, and is [refitted](refit-beside-the-epochs.md). No rung loaded in the 20 minutes that we allow. A first load would do better
   with one model fitted on a sample beforehand, and few, large epochs.
4. **On eight nodes, the analysts take the machine.** At 20 million mentions, 2,000 queries a second left the executors a tenth of each core or less. On 128
   nodes the same queries are nothing. So the rate of a day at 128 nodes flatters the design when it is set against that at 8, unless those are asked less.
5. **Queries could starve epochs.** With one name on a quarter of the corpus, the executors got 2 to 3% of their cores. Searches for that name narrowed by city are the
   dearest query that we have seen. The executors' niceness went from 10 to 5, and their share to 5 to 10%.
6. **Recall falls with size; precision does not.** We had watched for false merges. [The model's entry](recall-in-a-vast-corpus.md) has the cause, and a later gain that these runs lack.

## A refit that stopped the epochs

On 32 nodes, the first epoch that reviewed entities under the new model killed nine executors in five minutes, the one whose log we read with `OutOfMemoryError`, and
never ended. A slice was 187,000 mentions a shard, and a task has four to six shards. Their offers come to about 600 MB a node (extrapolated), for a heap of 1.4 GB.
Eight nodes had got through that every time; a larger corpus has more candidates for each entity.

We gave the stuck cluster a distributor that reviews a quarter of each slice. The four epochs then took 37 to 89 s, the first sent 150 MB of offers a node, and no executor died. So a slice is
now 50,000 mentions a shard, the size of an epoch of a load. A whole refit with that setting has not been run at this size.

## What is not mended

- **A day during a refit can fill the disks.** On 128 nodes a day of 11.5 million joined the last epoch of the rescoring, when two generations of tables were on disk. Writing failed for lack of
  room, and the epoch began again with the same cut. We stopped before that attempt ended, so it may be that no epoch comes until disk is added. Nothing acknowledged is lost. The check for room
  before a refit leaves none for a day; an epoch that fails for room should leave its slice of the refit out, or give the refit up. [It now does](room.md).
- **Busy nodes are taken for silent.** With no fault, the 128 nodes ran some shards' stages again eight times in 80 minutes.
- **A distributor on one core is too little for 32 nodes under queries.** There its node was saturated, ZooKeeper sessions expired, stages were run again, and the day had not ended after six minutes.
  Give the seeds two cores from that size on.

## A wrong guess

When queries first collapsed at 20 million, each node was reading tens of megabytes a second. We had [seen that before](memory-for-the-shards.md), and blamed read-ahead
again. But 1,000 random reads of a node's own segments took 4.7 KB each from the disk, and 4.5 KB with read-ahead turned off. The server's counters told the rest
(`/proc/PID/io`, `b3025bc`): a search for a name not asked before makes about 75 reads, and fetches 100 KB. By the code, some 30 are short scans of
the lexicon, one for each range and layer, which no filter can spare. A filter on their prefixes is the next thing to try.

## And a mistake in planning

We timed the rungs by the first epochs of a load, and forgot the refit. The two large ones had no time for their three days, and no node was
killed in them; that was tried on 128 nodes only at a sixth of the size. We then checked the 384 million beside their refit, and that made its first epoch take three times as long as a later one.

## The second climb

At `6cdf22f`, with 68 machines in the mesh, 32 nodes loaded 96 million in 23 minutes [without a refit](loading-a-base.md), caught up four days, lost a node in the last, and were verified.
An early epoch of the load took 74 to 79 s there, and 63 to 76 s on eight nodes. [The figures](earlier-runs-of-the-main-job.md#on-real-nodes) are with the benchmarks.

- **A rehearsal on eight nodes stopped the epochs.** With disks at 7 GB we killed a node, and rebuilding its copies filled the other seven. Every bookie went read-only, so no epoch could be
  written, and only epochs compact. [Rebuilding now leaves room](room.md). A loss adds 14% to each disk of eight nodes, and 3% on 32.
- **Queries decide the day.** The same day takes 38 s alone and 104 s or more under 2,000 queries a second. On 32 nodes each is asked a quarter as much, yet a day took 100 s: a tenth of that was one
  client sending it, and barriers took 39% of the four days' stages, those with faults included. We did not run a day without queries there, so we cannot say how the rest divides.
- **A paced feed does not keep up on 20 million** under those queries. Epochs of 20,000 to 60,000 mentions took 31 to 53 s, with the executors at a tenth of a core. In one, with no fault, a shard's stages were run again.
- **The first cut still came early on 32 nodes,** at 4 million of the 6.4 that fill an epoch. So the second epoch fitted the load's model and rescored the first, at little cost.
- **Precision held without the refit:** .973 at 108 million, with a recall of .905.
