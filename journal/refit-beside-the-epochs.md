# Refitting without stopping

**The problem.** A snapshot has one model and an exact score. Stored summaries have the model's
weights baked in, and keys depend on which values are rare. So a new model invalidates every entity
and the whole key index, while mentions keep coming and ids have to last.

## Options, weighed on paper

| | why not |
| --- | --- |
| Summaries that do not depend on the model, weighted as they are read | It forbids the model its best tools, such as normalised text and implied values, and every read pays for lookups |
| Resolve everything again beside the old state, then match ids | An id decides an entity's home, so renaming means moving. Entities born during the refit would get two ids |
| Stop the epochs | At 3 million mentions a node that is minutes without fresh answers |

## What we built

The tables that depend on the model come in two generations. The second is a *mirror*: the same
partition under the same ids, with no search. Each epoch mirrors one more slice, and whatever it
changed in the earlier slices, through the messages that revisions use anyway. After the last slice
the generations swap in one snapshot. Only then does the search look at the entities again, a slice
an epoch. `DistributorTest` checks every epoch of such a refit, with arrivals and revisions, against
the raw mentions.

Slices go by entity, so that a small entity is built once, but by page inside a large one, so that
no home gets millions of mentions at once.

## When

A stale model matters less than we feared. After ten days (30% growth) on 150,000 ordinary mentions:

| | overall | the days' mentions | touched | joined or split |
| --- | --- | --- | --- | --- |
| day by day, on the base's model | .9525 | .9545 | .9555 | .8184 |
| from scratch, on the base's model | .9540 | .9565 | .9574 | .8313 |
| from scratch, on a new model | .9529 | .9559 | .9560 | .8224 |

B-cubed F1 at commit `c590914`; `coref bench --quality` makes the first and last rows. So a refit
waits for a doubling. But a load that grew the corpus by a quarter ends in one, so that it does not
fall on some later day's clock. While ingest is busy only a quadrupling starts one.

## What it costs

A large base is resolved once, and rescored and reviewed one to two more times. The second
generation doubles the entities' and the index's disk while it is built. Drawing the sample reads
all text in one stage, which delays that one epoch. A model whose odds took the corpus's size as a
parameter would need far fewer refits during a load; we have not tried that.
