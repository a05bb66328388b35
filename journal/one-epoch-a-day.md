# One epoch settles a day

**The problem.** On 64 nodes a day took four epochs and 115 stages. The last three took 42% of the time for 0.13% of the gain, and the fourth *lost* 29 nats.
Two kinds of work called for them. The entities that an epoch's last round changed had yet to probe, and [that made a snapshot unsettled](bugs/epochs/settled-too-early.md).
And mentions that were marked for expansion waited for the next epoch, whose search could mark more, three times over. Each such epoch settles ids, updates the query index, writes and publishes again.

## What we built

- **Expansions run in the pass that marks them,** for two more stages each time. They are never left for a later day.
- **Probes stop by gain.** After two rounds, if the last made under a tenth of the epoch's gain, its probes are stored, and the next epoch runs them in the stages that it has anyway. The snapshot is settled.
  An epoch of under 5,000 mentions searches to the end instead. A merge in steps still takes an epoch for each step.
- **A rename takes one or two stages fewer.** The old home now sends the new id's keys and assignments itself. We had believed that the old keys must go a stage before the new ones come, but the index gives the same result in either order.
- **`serve` waits for the rest of a burst,** 150 ms at a time. It used to cut the log at a day's first request. We noticed that only when the benchmark still showed two epochs.

## What it gains and costs

**These figures are of our first rule, which stopped after one round.** [That lost](#one-round-is-too-few), and a day now has about five stages more.

`coref serve --threads 4 --idle-search off` with 8 shards. Both versions started from copies of one loaded folder, and each day was one request. The VM was busy with other work (a load of 60 on 32 cores), so we give CPU time and counts.
"Before" is `f9b559df`, and "after" the commit "Settle a day in one epoch".

| `generate --mentions 1000000 --seed 8101`, ten days | before | after |
| --- | --- | --- |
| epochs; stages | 21; 455 | 10; 210 |
| CPU seconds of days 3 to 10, three runs side by side | 63.4, 62.8, 60.6 | 59.7, 60.9, 56.3 |
| offers | 1,320,671 | 1,315,031 |
| the last score, nats | 33,200,562 | 33,199,464 |
| B-cubed F1: all; the days' mentions | .96730; .96817 | .96725; .96800 |

| `--profile skewed`, one run each | before | after |
| --- | --- | --- |
| 600,000, seed 8102, five days: stages of each | 40, 38, 53, 45, 45 | 22, 21, 21, 21, 21 |
| F1: all; the days' mentions | .96270; .96505 | .96263; .96483 |
| 500,000, seed 8112, four days: stages of each | 45, 45, 45, 44 | 21, 22, 21, 21 |
| F1: all; the days' mentions | .95225; .94644 | .95220; .94620 |

So the stages halve, and the CPU falls by 3 to 7%. One process pays little for a stage. **We have not timed it on a cluster,** which pays for each. There a day will also often expand twice or three times, at three stages each.

**The changed stopping rule by itself** accounts for most of the saved stages. The rounds that it leaves out were one to three a day, of five stages each, and made about 1,000 of a day's 920,000 nats.
That work is put off and not saved, as the offers show, and the loss does not add up over the days. It costs .0002 of F1 on the days' mentions. We did not time it apart from the other changes.

`coref bench --quality` with 500,000 mentions and four days:

| F1 less that from scratch | overall | the days' mentions | joined or split | |
| --- | --- | --- | --- | --- |
| allowed | -.005 | -.005 | -.02 | |
| ordinary, seed 8111 | -.0002 | -.0006 | -.0032 | passes |
| skewed, seed 8112, before | -.0024 | **-.0114** | -.0085 | fails |
| the same, after | -.0027 | **-.0118** | -.0074 | fails |
| the same at `66293c16`, which has another model | +.0021 | **-.0055** | -.0088 | fails |
| skewed, seed 8113 | -.0041 | **-.0147** | -.0128 | fails |

Only the last run had the wait in `serve`, and so one epoch a day; the others had two or more.

**The skewed corpora fail the gate,** seed 8112 with and without this work. Its giant company is in two pieces, also from scratch, and three in ten of a day's mentions of it join the smaller. [We found two causes later](pieces-of-a-giant.md).

## One round is too few

We had judged the rule by F1 over all of the days' mentions. But the probes that it puts off are the ones that join old entities, and on one more ordinary corpus (seed 8114, one run each) that failed the gate:

| | stages a day | F1 less that from scratch, where days join or split |
| --- | --- | --- |
| before | 69.3 | -.0187 |
| one round | 20.5 | **-.0211**: fails |
| **two rounds** | 25.0 | -.0166 |
| two, and on to the end once 256 probes or fewer are left | 41.0 | -.0162 |

We chose two rounds, and so miss the aim of 22 stages. The other corpora were not run again.

## Why an epoch without mentions lost score

An expansion takes a collapsed entity's mentions out, and samples them greedily from single mentions. Mentions that say little may gain by joining many others, but not by joining one, so the search does not always find its way back.
Most days above lost up to 20 nats that way. Also, beyond 4,096 mentions most of an expanded entity started afresh on other shards, and their return marked it again.

Now the entity stays whole unless its parts score at least as much, and all of an expansion's mentions go to its home, since they are 16,384 at most.
The first also holds after a revision. `SubEntityExpanderTest.anExpansionNeverLowersTheScore` fails without it on some seeds. We did not repeat the run of 64 nodes, so that this was its cause is an inference.

## What lost: fewer weak offers

Beside a candidate that stands out, a weak one needed 0.3 votes. We asked for more. Five days of seed 8101, one run each:

| votes | offers on day 5 | F1: all; the days' mentions |
| --- | --- | --- |
| 0.3 | 131,959 | .96641; .96777 |
| 0.45 | 115,434 | .96637; .96763 |
| 0.6 | 108,982 | .96634; .96758 |
| 0.75 | 107,131 | .96632; .96754 |

Beside the three runs above, 0.45 took 60.3, 59.7 and 56.2 s of CPU, against 59.7, 60.9 and 56.3. A weak offer is only a summary, and its scoring ends early, so an eighth fewer of them save nothing that we can measure.
The commit is "Ask more votes of a weak candidate beside a clear one".
