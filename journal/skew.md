# Skew: one name on a quarter of the mentions, and one entity

Skew is two problems, and they need opposite things. A hot name must be taken apart, since no worker
can own a million namesakes. A giant must be put together, without any worker seeing all its mentions.

Figures: `bench/search/run CORPUS 3 1 8` at `3af4cde`, on a busy 32-core Xeon VM at 2.3 GHz, one run
each. The corpora are `coref generate --mentions 2000000`, with `--hot-name-share 0.25` or
`--giant-share 0.25`. The runs on real machines are in [the benchmarks](../bench/README.md).

## The design

- **Nobody is told what is hot.** Ids fall on shards at random, so each shard's new mentions are a fair
  sample, and it finds a hot name by counting its own. That saves the exchange that a global count would
  take. Shards may disagree at the margin, which only makes a cut that edges mend.
- A hot name is divided by month of birth, identifier or heaviest value, and what is still hot at random.
- A row of the key index lists 24 holders. A probe of a full one meets the two largest and four others.
- A giant is formed in pieces, which are [sealed](sealed-sub-entities.md) and meet as summaries.

| | CPU a mention, µs: base, day | busiest of 8 shards against the median, in proposals: base, day | precision, recall on it alone |
| --- | --- | --- | --- |
| ordinary | 96, 178 | 1.24, 1.19 | |
| a hot name | 100, 167 | 1.29, 1.21 | .984, .699 |
| a giant | 86, 140 | 1.18, 1.80 | 1.000, .998 |

## What dividing a name costs

We expected to pay in recall. On 824,000 mentions, a quarter with the one name
(`bench/search/run CORPUS 1 1 SHARDS`, seed 506):

| | precision on the hot name | recall | CPU a mention, µs |
| --- | --- | --- | --- |
| one sampler owns everything (0 shards) | .988 | .701 | 196 |
| divided, on 32 shards | .981 | .732 | 108 |

The undivided sampler finds *less*. Its proposals are drawn from blocks too, and in a block of 200,000 a
draw seldom hits. Most of the missing recall is neither's: for .072 of the .087 that pieces lose, the model
would not merge them, since a bare "Wei Wang" could be any of thousands.

## What we got wrong

We took skew for a problem of the search, and each time the trouble was elsewhere: in a
[refit](epochs-that-cannot-succeed.md) that sent a giant's home one summary a mention, in the directory,
which did the same until each shard added up its own share, and in
[pieces of a giant](moves-and-placement.md#stars-not-trees) that all chose different hosts.
