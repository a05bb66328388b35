# Why a day's mentions joined a giant's smaller piece

**The problem.** [The skewed corpora failed the quality gate](one-epoch-a-day.md#what-it-gains-and-costs) on the days' mentions.
We suspected the rules for new sources, the reading of company names and identifiers, and a load's first model. We found two other causes, by listing each piece's values and the terms of their merge.

1. **The giant's identifier counted as common** (seed 8112). It weighed 7 nats, as a value of several entities does. We infer that those were the giant's own stray pieces in the fit's sample, such as its name without "Bank".
   A typo of so light an identifier has no evidence left, and so is a conflict. The mentions with typos formed a second entity, whose merge with the first lost 12,762 nats on the identifier.
   Now `IdentifierOwners` leaves such pieces out of the count. Holders with other names still count, so a placeholder is found as before.
2. **The lowest id decided between two entities that gain alike.** A mention without an identifier gains nearly the same from either piece: 16.75 against 16.77 nats, for example.
   On seed 8113 a piece of 48 mentions remained, around an identifier with its last two digits swapped, which counts as a neighbour's number. It drew 959 mentions in four days.
   Now, among gains of the same whole nats, a new mention takes the entity whose size has the higher power of eight.

`coref bench --url ... --profile skewed --mentions 500000 --days 4 --queries 0 --quality`, against `serve --threads 8 --idle-search off`. One run each; -.005 is allowed.

| F1 on the days' mentions | seed | service | from scratch | difference | the giant's F1, over all its mentions |
| --- | --- | --- | --- | --- | --- |
| `2b9d5abe` | 8112 | .9481 | .9606 | **-.0125** | .9233 |
| with the first change | 8112 | .9649 | .9654 | -.0005 | .9998 |
| with the first change | 8113 | .9553 | .9647 | **-.0095** | .9816 |
| with both | 8113 | .9641 | .9647 | -.0007 | .9985 |

With both, the ordinary corpus of seed 8114 passes too: -.0010 on the days' mentions, and -.0148 where days join or split.
So does the skewed corpus of seed 8115, which we had not looked at before: -.0005 on the days' mentions.
We did not measure the second change by itself, nor find out which commit since `66293c16` had widened the gap.
The score still has no preference for the larger of two namesakes. A prior that grows with an entity's size would give it one, but changes every score, and we did not try it.
