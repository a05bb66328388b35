# Finding the holders of a value that turns common

## The problem

When a name or an identifier [turns common](values-that-turn-common.md), each old mention that has it must be summarized again. `SendRevisionsStage` found those by parsing every stored mention.
On 32 real nodes every day amended the model, which took 27 s of its 90. On a register of 3 million it happened on six days of six, and took 46% of their CPU.
The benchmark missed it, because no value turns common in the days of a generated million. `--placeholder-share` now makes one do so each day.

## The options

- **An index at the value's shard.** A look-up would cost only what it finds. But every mention would send 1.6 more messages and write as many rows, and an amendment would need two more stages. Not built.
- **The blocking index.** It lists entities and not mentions, and only 24 for a key. Not built.
- **Short hashes at the mention's shard, read whole.** Chosen. It sends nothing, and an amendment reads six bytes for each value, against 105 of compressed text that has to be parsed.

A prototype kept the hashes beside the query index, in rows of 4,096, and filled them by one last scan. It left three things open, which decided the layout:

- How an identifier is read depends on the model, and so does the stem of a prolific entity's name. Hashes of erased values must go in a purge. So the table belongs to a *generation*:
  a refit, a purge, an upgrade, a restore and a salvage all summarize every mention anyway, and write it anew. Nothing is ever filled afterwards, and no entry is deleted.
- `Model.summarize` itself gives the values, the stem included. So they are read once, and cannot differ from what the summary depends on.
- A row has one bucket's entries, so that shards can still be divided without rewriting a row.

`RecountCommonValues` uses the same table. The batch of identifiers that have turned common slowly scanned all sketches; a small table now names those that are shared.

An amendment also had the day's own mentions summarized twice. A pass of 2,000 mentions a shard or more now waits for the model, which costs it one more stage if nothing is amended.
