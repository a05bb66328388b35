# Values that turn common, and sources that come late

**The problem.** A service settles on 200,000 mentions. Then a source sends 5,000 different companies that all give one
identifier, four random letters. At `f378582` 4,335 of them became one company: a value that the fit had not seen counted as unique until the
corpus had grown fourfold, and a refit did not undo it. A placeholder name did the like.

The score must read only an entity's mentions and a frozen model, and `verify` must be able to repeat it. That rules out looking up a live count.

## Options, weighed on paper

| | why not |
| --- | --- |
| Let the entity discount an identifier that it holds under many names | Pairs still merge: 5,000 companies would be 2,500 |
| Stamp each mention with the counts at its arrival, and export the stamps | A table as large as the key index, and two more exchanges in every epoch. The first holders keep "unique" for ever, and equal values get unequal weights |
| Read the key index's counts | It counts entities, so a value that has fused its holders has one. It also counts by sound, so every typo of Smith looks common |
| Notice it, and refit | Sixty epochs at 3 million mentions a node, and the sample may still miss it |

## What we built (`0a389e2`)

The model is *amended*: same weights, one more listed value, a new version. Only the mentions with that value change their summaries, so
only they are treated as revised. Nothing new is exported, and the rebuild needs nothing.

Counting by mention would convict every large company. So each use comes with a *bearer*, which differs between entities and seldom within one:
the sound of the name for an identifier, the birth date for a name. A value keeps its 16 uses of lowest hash, from one mention in four. If 12 of them have
different bearers, it is shared. That needs no partition, is the same if a file is sent twice, and adds up over epochs, so a trickle is found too.

The uses are sent by Read and counted in Admit's task, so there is no further exchange, and the model is amended before the search sees the mentions.
We first meant to count in Gather. But by then the entities have formed, and a day with 5 million placeholders would have to take a giant apart.

| the 5,000 companies, and 5,000 people under one name | entities of companies | of people | the largest |
| --- | --- | --- | --- |
| `serve`, seeds 1 and 2, at `0a389e2` | 5,000 | 5,000 | 1 |
| a local cluster of three, seed 3, at `0ad6e7b` | 5,000 | 4,995 | 2 |

**What it costs.** An epoch that amends the model scans all mentions, since no index leads from a value to all of its holders. At the 6.5 µs that all features cost, that would be at most 20 s on a
node of 3 million (extrapolated). A vast corpus has under-rated names every day, so a name must be on a millionth of the corpus to count.
Three generated corpora of 400,000 mentions and six days amended nothing but the planted placeholder. A value never leaves the list, so 64 bogus mentions can
spoil a true identifier. Fewer than that go unnoticed.

**We were wrong that the limit of a millionth makes this rare.** At 96 million on 32 nodes, each of three days amended the model, and that took 27 s of a day's 90
([the run](earlier-runs-of-the-main-job.md#thirty-two-nodes-on-stock-spark)). At 24 million none did.

## Only a surge amends the model (`b761e02c`)

We had planned to make the scan cheaper, by finding a value's holders through the key index. But those daily reports were not what amending is for. They were names that the fit had underrated,
and that grow with the corpus: in a vast one, some such name passes any fixed count every day. A placeholder differs in its *rate*.

So a value is now reported only if most of its mentions came faster than one in 100,000 of those arriving, by a cumulative sum (CUSUM). A flood is still found in its own epoch in a corpus of any size, and a trickle across small epochs.
The other values wait for the next refit, which summarizes all mentions anyway (`a6fe84db`).

At `820cea6f`, on 32 real nodes with 96 million mentions, none of three days amended the model. They took 66, 69 and 65 s in 15 stages, against 89, 93 and 89 in 17, other work included (one run).

**What it costs.** A shared value that arrives below that rate keeps joining strangers until a refit, which is due [when the corpus has doubled](loading-a-base.md#why-the-refit-is-back). In a day of 100 million that is a value on under 1,000 mentions.
A value that does surge still cost the scan, until [a table of holders](holders-of-a-value.md) replaced it.

## A new kind of source

With weights for each source, a late source needs a refit, and the corpus hardly grows. Dispatch now classifies one new mention in eight.
It took three attempts.

1. Count the mentions whose keys no source has, and put the model to the usual trial. The trial kept the old model for aminer_authors (precision .34): the fit had not
   told the source apart, and its errors vanished in the average. Such a source now forces the refit.
2. That missed historical_50k (recall .81, against .96 alone). All of its keys occur in the register too, only never together. So we also count the layouts that the sample
   never had. Any source has some of those, and ours has more on its days than in its base. So each count is a cumulative sum (CUSUM) of the excess over what is usual.
3. A source that arrives in batches is fitted to its first batch. So a lesser source that doubles is tried again.

The refit alone is not enough: [what the old model had sealed must come apart](taking-entities-apart.md).
