# The model that a load ends with

We tried to spare a load its refit, and [took that back](#why-the-refit-is-back): the model that it kept failed the quality gate.
Only a [sorted base](a-sorted-base.md) now does without one.

**The problem.** A node should load and settle its 3 million mentions in 20 minutes. Eight nodes took 30, and then 11 more for a
[refit](refit-beside-the-epochs.md): the first epoch's model had been fitted to a fifteenth of the corpus.

## Where a load's time went

Eight real one-core nodes (AMD EPYC), commit `fc80200`, with async-profiler in every JVM. Epochs of 1.6 million took 128, 98, and then 66 to 88 s, with 11 s or more between them.

| of a node's first 7 minutes | | of the executor's CPU | epochs 2 and 3 | 6 to 8 |
| --- | --- | --- | --- | --- |
| the executor | 36% | compiling | 18% | 2% |
| idle | 23% | collecting garbage | 7% | 8% |
| the kernel and the machines' tunnels | 16% | Probe, Offer, Score and Own | 29% | 41% |
| the server | 10% | the directory | 12% | 16% |
| taken by the host | 6% | Dispatch and Gather | 13% | 12% |
| the bookie, and the voter | 8% | | | |

We had expected to tune the ingest path. But parsing was 2 CPU-seconds a node in three epochs, and Read and Admit 2% of the executor. What ingest cost was waiting and bytes.

## Keeping the first model

The model depends on the corpus's size mostly through one number, the odds against a match, which is the log of the number of entities.
So a fit can be told that its sample stands for a larger corpus. `bench/vast/Ahead.java` fits on a load's first epoch, and resolves
some whole clans of the final corpus, and all entities that its days join or split. B-cubed, on a 32-core Xeon VM:

    java -cp 'cli/target/jars/*' bench/vast/Ahead.java 15 1 4        # and 2 in place of 15

| the model is of | 15 epochs: precision, F1 | joined or split, F1 | regret | 2 epochs: F1 | joined or split |
| --- | --- | --- | --- | --- | --- |
| the whole corpus | .9687, .9634 | .842 | 0 | .9669 | .843 |
| the first epoch | .9500, .9548 | .843 | .028 | .9672 | .853 |
| the same, made for 2.5 times its size | .9614, .9598 | .836 | .009 | .9682 | .831 |
| **for 4 times** | .9659, .9618 | .835 | .014 | .9684 | .829 |

Four is enough for fifteen because entities grow more slowly than mentions: many in an early sample stand alone only for now. With an earlier model we tried the true
factor, as an operator's hint would give it. That lost .0055 of F1, where 4 lost .0006. So there is no such setting.

What we built then:

- If a service's first full epoch has most of another waiting behind it, its model is made for four times its size.
- When the load ends, a new model is fitted all the same, which takes seconds. The old one stays if the corpus is one to eight times what it was made for, and it passes
  a *trial*: the sample's clans are resolved under both, and the new model scores both outcomes. The difference, in nats a mention, is the *regret*.
- Otherwise the refit runs as before. That is the case for a load of under four epochs, and for one whose later sources are unlike its first.

At `6cdf22f`, eight real nodes loaded and settled 20 million in 1,003 s, against 1,747, and 32 loaded 96 million in 1,398. That includes the gains of other work: the third to sixth epochs went from 78 to 96 s, with their wait for ingest, to 63 to 76.

**Three wrong turns.**

1. We first fitted ahead whenever the first epoch was full (`71be834`). The overall F1 said that this was harmless. Then `coref bench --quality` on a base of 380,000 that
   just filled one epoch failed: joined and split entities were .030 below resolving from scratch, where .02 is allowed. A model that is too strict hurts exactly the cases that a day decides.
   Hence the look at what is waiting, and the refit of short loads.
2. We meant to compare the two partitions of the sample. But two fits to nearly the same corpus already differ by .008 in B-cubed, on cases too close to call. Their regret is under .001.
3. We hoped that regret alone could judge a model's size. With the model of that hour it did: .09 for the first row that fails, .02 for one that does not. After other changes to the model it was
   .028 against .014, as above, which is too close. So size is judged by size, and regret guards against a change in the data: a source that gives everyone one stand-in identifier brings 4 to 5.

**What it costs.** Precision at 24 million is .003 lower than after a refit, and a load of two or three epochs is now refitted where it was not. All of this rests on our generator.

## Why the refit is back

A load of 96 million still ended in a refit of 20 minutes. So we made the first model for twelve epochs (`d190dbfb`), and allowed it more regret for each doubling of the corpus (`cffe9b89`).
Then `coref bench --quality` failed on a load of fifteen epochs. The gate allows B-cubed F1 to be .005 below resolving from scratch, and .02 on the entities that the days join or split.

Was the model's size wrong, or its sample? `bench/vast/FirstModel.java` varies both, on a base of 400,000 and three days. These are differences from resolving from scratch, for seeds 1712, 1713 and 1714 (any hardware gives the same):

    java -cp 'cli/target/jars/*' bench/vast/FirstModel.java 400000 1712 15:12 15:4 15:1 4:3 2:2 1:1 12 0

| the model is fitted to | and made for | F1 overall | joined or split | regret |
| --- | --- | --- | --- | --- |
| a fifteenth | 12 times that | -.0044, -.0046, -.0043 | **-.055, -.027, -.034** | .082, .069, .064 |
| a fifteenth | 4 times | -.0027, -.0025, -.0024 | **-.049, -.032, -.031** | .054, .060, .058 |
| a fifteenth | its own size | -.0044, -.0040, -.0038 | **-.043, -.033, -.031** | .064, .058, .056 |
| a quarter | 3 times | -.0010, -.0011, -.0012 | **-.030**, -.016, -.013 | .038, .033, .055 |
| a half | 2 times | -.0003, +.0002, +.0003 | -.016, -.013, +.016 | .009, .010, .026 |
| the whole base | its own size | -.0002, -.0001, -.0004 | -.007, -.009, -.017 | 0 |
| **a fifteenth, and then refitted** | 12 times, until then | +.0004, +.0006, +.0005 | -.006, -.007, -.015 | |
| the same | its own size, until then | .0000, -.0001, -.0003 | -.008, -.009, -.017 | |

It is the sample. No size mends it, and most of the loss is precision: a father and a son at one address stay one entity although a day tells them apart.
Our explanation, which we have not tested, is that a small part of a corpus has few entities of several mentions, and so teaches badly how one entity's mentions differ.

We had hoped that only tiny first epochs suffer, since the sample is bounded anyway. They do not. With a first epoch of 1.6 million in 24 (`Ahead.java 15 4 12`, at `8fddf1ed`), joined and split entities
have an F1 of .889, against .914 under a model of the whole. That model's regret is only .022, so the trial passed it even before `cffe9b89`: an average over all mentions does not see the 0.6% that the gate asks about.

So a load that has grown the corpus by half since the fit ends in a refit, with no trial, and days do when they have doubled it. The trial is left to judge new sources.
The first model is still made for a larger corpus, because the refit does not undo all false merges (the last two rows).

**What it costs.** An ordinary load pays for its refit again: see [the comparison with a bulk load](bulk-load.md). A corpus that doubles each month is refitted each month, and not every third.

## The gate has little room even under the right model

On three local nodes, with a base of 2.25 million in fifteen epochs or in bulk (`coref bench --nodes 3 --cores 1 --memory 4096 --shards 3 --mentions 2250000 --days 3 --queries 30 --quality --seed S`), the overall F1 was within .001 of resolving from scratch. That of joined and split entities was not:

| | seed 1802 | 1803 | 1804 |
| --- | --- | --- | --- |
| bulk load | -.009 | -.018 | |
| ordinary load and refit, at `820cea6f` | | **-.022** | |
| the same, with the change below | | **-.0204** | -.013 |
| the same, after [a day learned to part false merges](bugs/accuracy/late-evidence.md) | -.012 | -.018 | -.010 |

The last row passes, with every other check of the benchmark (one run each: 1803 at `c6c337ef`, the others with [costs by source](bugs/decisions/decided-pair-draws-strangers.md)). What follows is from before it.

**One seed missed the gate of .02.** The rest is not the load's doing. Under one and the same model, three days end .015 to .018 below resolving from scratch (three seeds, bases of 400,000 and a million).
Most cases that we read are a father and a son who were one entity. The day identifies both; one new mention joins the four old ones, and the other stays alone. Our model scores that about as it does the truth: of the cases
that differ, half score higher the day's way. Resolving from scratch places the identified mentions first, and so breaks such ties in favour of the truth.

Some were the search's fault. The mention that was kept out tried to take old mentions with it by its rarest key alone, and it now tries all keys that it shares. That gained .002 to .004.
Splitting the entity anew around that mention, by sequential allocation, gained no more with more code, and was not committed. The change matters more than the generator shows, whose sides have two mentions:
of 20 handmade families with five a side, a day parted 1 before, and parts all 20 now (14 if the day also has 1,500 other mentions). With twelve a side it parts none, where resolving from scratch parts all. Such an entity is
collapsed into sub-entities, and we take it that two rival values are too few to [take it apart](taking-entities-apart.md). **That is not mended.**

## Ingest beside the epoch

Gateways counted the epoch under way as backlog, so the next one could not arrive until it was published. Now they take two epochs' worth, and the log is cut as soon as one is full. We had
[rejected that](backpressure-and-waiting.md) because an epoch that is repeated would be twice as large. But a cut can already be taken in passes, so such an epoch takes two.

On eight nodes this gained nothing that we could measure: 1.65 million in 78 + 12 s before, and 1.75 million in 97 s after, single runs on machines that vary by more.
It stays because the gap grows with the cluster when the feeds do not: one client of two cores needs four times as long to fill an epoch of 32 nodes.

A late epoch sent 6 KB over the network for each mention, and the log was a tenth of that, so its entries are now compressed. A feed that keeps getting 429 resends its whole body each time, so it now waits up to 4 s.

**Not tried: larger epochs.** They would rewrite entities less often. But a mention needs 12 KiB of disk until its epoch is old, so in the second half of a load the disks do not have room for more.
