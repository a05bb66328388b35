# Epochs that cannot succeed

An acknowledged mention is never dropped, and a cut never shrinks. So an epoch that fails because of
its input fails in every attempt, and nothing is published again. Someone who had not written the
code went looking for such input. The figures are single runs on a shared 32-core Xeon VM at 2.3 GHz.

## The wrong guess

We expected exceptions from odd text. About 1,800 random histories of odd mentions, with revisions,
changes of type and refits, each checked against the raw mentions in every epoch, threw none.
`OddMentionsTest` is a small form of that search. What did stop the epochs was memory: work that was
bounded for the cluster, but not for one heap.

## What we found

| input | what happened | now |
| --- | --- | --- |
| one company with about 500,000 mentions, into `serve` with `-Xmx700m` | the refit sent a summary of each mention to the giant's home, and every attempt ran out of memory | each shard seals its own share (`Bundles`); 600,000 go through, and `verify` passes |
| most of a giant revised at once | the same path (seen in the code; 100,000 still fitted in 1 GB) | a few thousand go home and keep the id; the rest start afresh |
| 160,000 mentions with contexts of 2,500 characters | the sample took 241 MB, and the fit ran out of 600 MB | a long mention counts as several; the fit runs in 500 MB |
| a refit in `serve` | a slice was 200,000 mentions a shard, whatever the heap | it is bounded as the backlog is |
| a letter newer than Java 17, filed on one JVM and revised on another | the directory would take back other terms than it had counted, which fails the epoch (seen in the code) | ICU's tables only, pinned by `SearchWordsTest` |
| a context of 200,000 combining marks | 38 s to resolve that one mention | at most 30 marks a letter |
| 20,000 rivals of a 400 KB body | 20 s, as each reread the body | rivals are ranked among themselves first |

One finding was a poor answer rather than none. Companies that came after the persons were scored by
weights fitted to no company: B-cubed precision 0.90 on 21,000 generated ones, against 0.98 with a
fit. The growth of either type now calls for a refit.

## Passes

The backlog bounds the mentions of an epoch, but not where they go, nor what they set off. A full
backlog of bodies under one id goes to one shard, which a feed with a wrongly mapped id column would
do on its first day. A short revision of a long body holds the long one in memory.

We weighed three cures on paper. *Spreading the losing bodies* over the shards needs two more
exchanges, and mends only the first case. *Taking a smaller share after each failed attempt* mends
everything, but an executor that ran out of memory looks like one that was cut off, so each outage
would have been followed by an epoch of very many passes. So the stages *count*: `Read` sees a shard
that is sent 64 MiB more than its share before that shard fetches it, and `Admit` stops when it has
replaced as much. The cut is then halved, each half is resolved and written, and only the last
snapshot is published. An ordinary epoch pays nothing.

## A refit that never ended

A refit that was due waited for an epoch without mentions, so as not to fit in the middle of a load.
Under steady ingest there is none, and the snapshots said `settled: false` for good. A request was
forgotten in the same way if its distributor died. The independent checker found it: 136 epochs in 215
seconds, all unsettled. Now the request is part of the snapshot, and a lull is two epochs in a row that add
1% or less. Two, because one empty epoch had started a refit while a load's feeds were backing off.

## What is left

Nothing bounds the offers that one entity receives, except the key index's caps. An entity's exact
summary has to fit a heap, and it grows with the entity's distinct values. Both came to matter, and
[the checks above were replaced](quarantine.md).
