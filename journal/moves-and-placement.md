# What the search proposes, and who owns what

[A later entry](idle-search.md#where-metropolis-hastings-beats-greedy-search) measures annealing again, on more sets.

**The problem.** The paper proposes moves uniformly and places entities at random. The early trials
said that both are hopeless at our size. We built them as baselines beside the design, to see what
each part is worth with the real model.

    bench/baselines DATA/historical_50k/mentions.ndjson DATA/historical_50k/truth.tsv OUT --seconds 30

50,511 mentions, 64 shards, one thread, one model for all; commit `c02689e`, on a 32-core Xeon VM at
2.3 GHz that was busy with other work, so times are good to about a quarter. Each round here is an
epoch of its own, so that it can be scored, which adds some work. The rows are in
[`bench/results/baselines/`](../bench/results/baselines).

![Score and F1 against time, and acceptance against temperature](../bench/results/baselines/baselines.png)

| | CPU seconds | proposals a mention | share of the best score | F1 |
| --- | --- | --- | --- | --- |
| **the standard search** | 7.2, settled | 14 | .999 | .973 |
| at zero temperature | 6.3, settled | 15 | .999 | .973 |
| annealed from 4 nats, over 20 sweeps | 8.2, settled | 42 | .999 | .973 |
| one worker that owns everything | 30 | 60 | 1 | .975 |
| no sub-entities, merges or splits | 30 | 80 | .87 | .737 |
| no super-entities: by name, then at random | 31 | 132 | .89 | .827 |
| random placement throughout | 31 | 173 | .70 | .610 |
| uniform proposals, on one worker | 39 | 214 | .03 | .197 |
| the paper's flat model: uniform, and placed at random | 31 | 376 | .06 | .203 |

## What that says

- **Informed proposals are everything.** Uniform ones are accepted 0.02% of the time. They gain 0.09%
  of the score a second at first, and would slow down from there, so they need over 1,000 seconds for
  what takes us 7 (extrapolated).
- **Both levels of the hierarchy are needed.** Without group moves the search stops for good at 87%.
- **Annealing buys nothing that we can measure,** as in the early trials. We keep one sweep at 1 nat
  for new mentions, about 3% of `resolve`'s time, since it keeps the exact sampler in use and
  tested. Later rounds are greedy on purpose: sampling old entities would change ids for no reason.
- **Distribution costs 0.002 of F1** against a single worker that goes on for four times as long. The
  number of shards costs nothing, since a super-entity is sampled alone wherever it is. With
  `resolve --shards` 1 and 1,000: .9729 and .9729 here, .9496 and .9500 on a million skewed mentions.
- A mention moves 0.16 to 0.33 times after first placement on 5 million generated mentions, and 0.46
  times here.

## Keeping the proposals exact

A proposal ratio is easy to get wrong, so every random choice is made from the key index, which does
not change as mentions move. A move and its reverse then see the same candidates. A sub-entity leaves
each holder of its key behind one time in five, only so that there is a way back.

The test compares 1.2 million sweeps over six mentions with all 203 partitions. We removed each of
the four ratios in turn, to see it fail. The first version, of 400,000 sweeps, did not notice the loss
of the split's ratio: that moves the distribution by only 0.012. Hence the length.

## Stars, not trees

The early trial followed chains of edges to a root, which takes more exchanges and can pile a whole
component on one worker. Here an entity follows its strongest edge unless a stronger one leads to it.
A visitor may find its host gone, and then tries again in the next round.

**What we got wrong.** 100,000 identical mentions ended as 11 entities. The hot name had been cut into
32 pieces with edges of nearly equal gain, each piece chose a different host, and most hosts had left.
Then the rounds stopped, because two halves of a giant gain no more by merging than two mentions do.
Now edges of the same whole nats all prefer the lowest id, and rounds go on while a large entity
waits. The pieces meet in one round.

## Uniform proposals, measured to the end of our patience

    coref ablate DATA/historical_50k/mentions.ndjson DATA/historical_50k/truth.tsv --baselines STANDARD,UNIFORM_PROPOSALS --seconds 900

At `9be47a8`, on the same busy machine ([the rows](../bench/results/baselines/uniform-for-900-seconds.csv)). The standard search
settles in 5.3 CPU-seconds, with 8 proposals and 0.45 moves a mention, at F1 .975. After 908 s, 171 times as long, uniform proposals
had 42% of its score and F1 .375. So the factor is over 171 without extrapolating.
