# Loading a base without a refit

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

## The refit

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

What we built:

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

## Ingest beside the epoch

Gateways counted the epoch under way as backlog, so the next one could not arrive until it was published. Now they take two epochs' worth, and the log is cut as soon as one is full. We had
[rejected that](backpressure-and-waiting.md) because an epoch that is repeated would be twice as large. But a cut can already be taken in passes, so such an epoch takes two.

On eight nodes this gained nothing that we could measure: 1.65 million in 78 + 12 s before, and 1.75 million in 97 s after, single runs on machines that vary by more.
It stays because the gap grows with the cluster when the feeds do not: one client of two cores needs four times as long to fill an epoch of 32 nodes.

A late epoch sent 6 KB over the network for each mention, and the log was a tenth of that, so its entries are now compressed. A feed that keeps getting 429 resends its whole body each time, so it now waits up to 4 s.

**Not tried: larger epochs.** They would rewrite entities less often. But a mention needs 12 KiB of disk until its epoch is old, so in the second half of a load the disks do not have room for more.
