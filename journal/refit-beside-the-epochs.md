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

B-cubed F1 at commit `c590914`; `coref bench --quality` makes the first and last rows.

Our first rule refitted at every doubling, and at the end of any load that grew the corpus by a
quarter. Loading 800,000 mentions in twelve epochs then took 320 CPU-seconds against 110 in one, and
on real nodes an epoch that ended a refit filled the disks. So we asked what a far staler model
loses, by fitting on the first part of those 800,000 and resolving them all (`resolve --save-model`,
then `--model`; commit `6b7ed3f`):

| fitted on | all | 1/2 | 1/4 | 1/16 |
| --- | --- | --- | --- | --- |
| precision | .9621 | .9611 | .9613 | .9587 |
| F1 | .9523 | .9524 | .9525 | .9507 |

Nearly nothing: the odds against a match and the weights of unseen values both grow with the corpus,
which is our guess at why. So we let a refit wait for eightfold growth, or fourfold at the end of a load,
so that it does not fall on the clock of a day soon after. Only young models, whose samples were
short, were refitted at every doubling. This rests on our generator, whose mentions are alike from
first to last. A register that takes on a new kind of source should ask for a refit.

**That was wrong, because it looked at the overall F1 alone.** On the entities that a day joins or splits, a model of a quarter of the corpus
[loses up to .030](loading-a-base.md#why-the-refit-is-back), where the gate allows .02. A refit is now due at every doubling, or at half of that after a load.
It still waits for a lull, so a load pays for one refit and not for one at each doubling.

## What it costs

A refit costs about two thirds of resolving from scratch (77 against 110 CPU-seconds). The second
generation doubles the entities' and the index's disk while it is built. Drawing the sample reads
all text in one stage, which delays that one epoch.
