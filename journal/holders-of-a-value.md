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

## What it gains

`coref serve --shards 4 --threads 2` on `coref generate --mentions 3000000 --seed 4101`, with days of 90,000. The figures are the process's CPU in µs for each new mention. The machine was overloaded, so the variants ran
side by side, once each, from copies of one loaded base. Day 1 also warms the JVM up, and is left out. A day was cut into two epochs at a point that depends on timing.

| day | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| with `--placeholder-share 0.01`, by the scan | 511 | 550 | 531 | 476 | 559 |
| the same, by the holders | 241 | 233 | 248 | 282 | 246 |
| without placeholders (days 2 and 6 amended the model anyway) | 245 | 234 | 247 | 266 | 248 |

On days 3 to 5 an amendment cost 2% more, and 1% less in a second run on a later commit. Reading the table took about 3 µs for each new mention, and writing it 0.3. The gain of summarizing only once was not timed by itself.
In memory, on 100,000 mentions of the profiles `ordinary`, `skewed` and `series`, the scores and all assignments were the same as by the scan, after each of three days and after a refit.

**An amendment still reads one table whole,** this one. That cost grows with the shard and not with the day. If it ever matters, the index at the value's shard is the next step.

## What is left of a day

The profile is flat. Of about 250 µs: scoring 17%, attaching and sampling 16%, the query index 19%, writing segments 10%, summarizing 9%, the blocking index 8%, and the JVM 5%.
`resolve` of `66293c16` took 75 to 82 µs on a million, so a day takes over three times that, and **misses the aim of 2.5**.

The corrections to the reading of names had made `resolve` dearer. On a million, side by side, three times, in CPU seconds. The two later variants gave the same assignments:

| | | | |
| --- | --- | --- | --- |
| `66293c16` | 81.8 | 75.8 | 75.0 |
| with the corrections | 88.7 | 83.8 | 81.3 |
| and with the changes below | 84.7 (+3.5%) | 77.8 (+2.5%) | 78.8 (+5.0%) |

Each change is too small to show in the whole, so these are its methods' shares of one profile, before and after:

| change | share |
| --- | --- |
| a key's identity is remembered | of `resolve`, 0.8% to 0.2%; of a day, 0.6% to 0.1% |
| a mention's tokens are prefetched from the IDF table | of `resolve`, 3.3% to 3.0%; of a day, no clear gain |
| the second cache line of each sorted message is prefetched | of a day, 2.3% to 1.7% |
| a shown attribute is not read again for the dates in it | of a day, 1.4% to 1.0-1.3% |
| no stream for a missing name; patterns are tried at fewer places; no name is read to count an absent identifier | not measured apart |

A day as a whole was not measurably faster for them: 206 to 276 µs before, and 212 to 273 after. Four times the thresholds of the second compiler gained nothing either (89.1 s against 89.4).
The largest items that remain each need a change of format or a trade-off: reading rows again to patch them (3%) and making the patches (2%), decompressing the lexicon to update it (4%), and reading blocks from files (6%).
