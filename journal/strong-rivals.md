# Making the rivals strong

All figures are B-cubed F1 on the ordinary profile at 100,000 mentions, seed 1, on a busy 32-core Xeon VM
at 2.3 GHz. `bench/compare` repeats the last row of the table; the others were edits of
`bench/rivals/splink_settings.py` that were not kept. [The results](#results-against-splink-5).

## Splink

A win over a badly configured rival says nothing, so we tuned Splink until changes stopped helping.

| configuration | people | companies |
| --- | --- | --- |
| one comparison for each field | .827 | .886 |
| address, employer, phone and associates in one comparison; never two of one filing; disagreement set by hand | .939 | .927 |
| the same, with blocks of 200 instead of 50 | .938 | .930 |
| the same, with "same brand, other name" ten times more likely for one company | | .905 |
| the same, ten times less likely (kept) | .939 | .937 |

The first row's false pairs were relatives. A shared address, employer and associate each added about 9
bits, and a different given name took away 4. Six other changes to single weights moved F1 by 0.004 or less.

The first version took 436 CPU-seconds and 13 GiB, mostly for edit distances on the 20 million random
pairs that estimate u. With 5 million pairs, and Jaro's similarity as a filter, it takes 40.

**A wrong expectation.** Our early trial had Splink at 1,274 CPU-seconds for a million mentions, and our
aim of a tenth of its CPU was set against that. This configuration takes 161 on this corpus, cleaning
included. We did not rerun the early trial to find out why; here no block is larger than about 50. The
aim is eight times harder than we thought, and we compare against the cheaper Splink.

## Rules

We expected Splink to be the one to beat. The rule matcher reached .952 at its first run and was not
tuned further. Its vetoes are between whole entities, so "J. Smith" cannot chain John to Jane once their
birth dates are known, as it does when pairs are clustered by threshold. That is the argument for scoring
entities, made by a rival.

It loses almost nothing on the text profile (.950), because the facts there have shapes that regular
expressions find. The patterns leave out the generator's sentences, but they do know its formats, and
real prose would be harder.

## Results against Splink 5

A million mentions of the ordinary profile, seed 94, on an idle 32-core AMD EPYC VM. Three runs of each, in turn, of
`bench/compare CORPUS --only coref splink --fresh --threads 4`; the median and the range.

| | B-cubed P, R, F1 | pairwise F1 | mentions misplaced in the worst false merge | CPU-seconds | wall, s | peak, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| coref at `3df8e07` | .972, .952, **.962** | .990 | 13 | 64 (64-65) | 18 | 2.2 |
| coref at `f378582` | .967, .951, .959 | .987 | not measured then | 58 (57-61) | 16 | 2.2 |
| Splink 5.0.0 | .951, .916, .933 | .887 | 303 | 132 (124-141) | 94 | 4.5 |

So coref takes 0.48 of Splink's CPU, and 0.52 against Splink's best run. The changes to the model for real records cost a tenth more; on seed 93, midway through them, it was 69 s against 60.

[The results](../docs/results.md#accuracy) has the public sets. Splink's figures on them, in the README, are from earlier trials that this repository does not repeat:
version 5 on fec_committees, ofac_sanctions and patentsview_inventors, and 4.0.16 on the others.

## Earlier results, against Splink 4

B-cubed precision / **F1** / CPU-seconds on a million mentions of [the generated corpus](../docs/corpus.md), seed 91,
which was not used in tuning. Each time is the median of three runs of
`bench/compare CORPUS --only splink coref --fresh --threads 4`, with the range. The machine was a
32-core AMD EPYC VM, with the three profiles and [the two runs of a day](#adding-a-day) side by side. coref is commit 6cdf22f,
with its default options.

| profile | Splink 4.0.16 | coref | coref's share of the CPU | coref at 388e452 |
| --- | --- | --- | --- | --- |
| ordinary | .950 / **.932** / 164 (158-181) | .966 / **.958** / 63 (60-69) | 0.38 | .966 / **.955** |
| text | .943 / **.914** / 251 (247-255) | .963 / **.953** / 60 (58-68) | 0.24 | .963 / **.953** |
| skewed | .902 / **.895** / 187 (178-202) | .966 / **.952** / 64 (58-68) | 0.34 | .967 / **.951** |

Our aim was a tenth of Splink's CPU, and we miss it: [the journal](the-cost-of-a-score.md) says
where the rest goes. On the ordinary million coref takes 18 s by the clock and peaks at 2.2 GiB, and
Splink 103 s and 6 GiB. Runs side by side slow each other: with only the three profiles running, Splink's
ordinary million once took 137 (134-148). Alone on the machine, coref takes 57 (55-59), where `fc80200` took 67 (66-67).

A mention costs less in a larger corpus, since compiling and fitting are spread over more. One run each of
`coref resolve --threads 8 --report R` on the ordinary profile, seed 91, alone on the same machine (de0c50b, whose
model and search are those of 6cdf22f):

| mentions | precision / recall / F1 | CPU-seconds | µs a mention | proposals a mention | moves a mention |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 | .966 / .949 / .958 | 63 | 63 | 5.4 | 0.17 |
| 16,000,000, with `COREF_JAVA_OPTS=-Xmx24g`; 17.4 GiB at the peak | .968 / .928 / .948 | 736 | 46 | 6.0 | 0.16 |

The paper's uniform proposals had reached 42% of our score on historical_50k after 171 times our CPU time
([the journal](moves-and-placement.md#uniform-proposals-measured-to-the-end-of-our-patience)).

### All rivals, at an earlier commit

Seed 1, on a 32-core Xeon VM at 2.3 GHz that was busy with other work. coref is commit 27910a9, with
`COREF_JAVA_OPTS=-Xmx2g`. Every run, with recall and memory, is in
[`bench/results/rivals.csv`](../bench/results/rivals.csv).

| corpus | by name | rules | Splink 4.0.16 | coref |
| --- | --- | --- | --- | --- |
| ordinary, 100,000 | .629 | .973 / **.952** / 13 | .954 / **.939** / 40 | .974 / **.962** / 41 |
| text, 100,000 | .629 | .972 / **.950** / 19 | .952 / **.919** / 49 | .970 / **.960** / 34 |
| skewed, 100,000 | .647 | .965 / **.937** / 13 | .949 / **.912** / 40 | .974 / **.958** / 44 |
| ordinary, 1,000,000 | .618 | .968 / **.948** / 159 | .952 / **.932** / 161 | .968 / **.955** / 142 |
| text, 1,000,000 | .618 | .965 / **.947** / 239 | .936 / **.913** / 240 | .962 / **.952** / 143 |
| skewed, 1,000,000 | .637 | .952 / **.925** / 151 | .929 / **.887** / 178 | .970 / **.950** / 138 |
| ordinary, 5,000,000 | | | | .968 / **.950** / 528 |
| text, 5,000,000 | | | | .967 / **.951** / 487 |
| skewed, 5,000,000 | | | | .970 / **.943** / 493 |

coref has the best F1 on all six, though by only 0.005 over the rules on a million mentions of text.
Its constants were chosen with this generator's output in view, as the rivals' were. The rivals ran an
hour before it, under another load.

The rows of 5 million are seed 2 at commit c02689e, from `coref resolve` with `-Xmx8g` and `coref evaluate`. Precision
holds as the corpus grows; recall falls, from .951 to .943 to .932 on the ordinary profile. No entity
ran away: at 5 million the worst, ordinary or skewed, held 616 mentions of one other true entity, and
the most true entities in one were 21, among 22 mentions.

### Ten days against resolving from scratch

    coref serve --dir DIR &
    coref bench --url http://127.0.0.1:7700 --total-cores 4 --mentions 600000 --days 10 --queries 100 \
        --quality --profile ordinary --seed 21

The difference in B-cubed F1, at commit 27910a9. The last slice has only 13,500 mentions, and moves by
0.01 from one commit to the next: at c02689e text was at -0.0205, and failed.

| profile, seed | overall | the days' mentions | old mentions touched | joined or split | untouched ids that changed |
| --- | --- | --- | --- | --- | --- |
| ordinary, 21 | -.0017 | -.0016 | -.0015 | +.0101 | 0.02% |
| text, 22 | -.0021 | -.0016 | -.0023 | -.0109 | 0.02% |
| skewed, 23 | -.0015 | -.0016 | -.0015 | -.0020 | 0.01% |
| allowed | -.005 | -.005 | -.005 | -.02 | 0.1% |

### Public labelled sets

B-cubed F1, with one configuration and no labels: `coref resolve` with `--seed` 0, 1 and 2, then
`coref evaluate`, at commit 6cdf22f. Splink's figures are from the early trials, at the threshold
that was best in hindsight. These sets were in view while the model was built, so none is held out;
[the journal](the-model.md) has variants of them on which it does much worse.

| | historical_50k | febrl3 | patstat_companies | aminer_authors |
| --- | --- | --- | --- | --- |
| coref | .974 | .9998 | .917 | .888 to .892 |
| coref at 388e452 | .974 | .9992 | .916 | .881 to .885 |
| coref at 27910a9 | .973 | .9995 | .917 to .918 | .883 to .885 |
| Splink 4.0.16 | .931 | .999 | .836 | .877 |

## Adding a day

    ./coref generate --mentions 1000000 --days 3 --seed 91 --out ordinary-1m
    bench/compare ordinary-1m --only splink-day --threads 4
    bench/one-day ordinary-1m

The first times Splink's cheapest way to add day 1: clean it, `predict_between` with the trained
model, and join the clusters that the new pairs connect. That is a lower bound on its cost: the tables are in memory with
their keys and term frequencies, nothing is saved or served, and no old cluster is ever split. The second times
`coref serve` from the day's first byte to a settled snapshot that is on disk and can be searched.

30,000 mentions on a million; three runs at commit 6cdf22f, on a 32-core AMD EPYC VM, with Splink 4's `find_matches_to_new_records`. B-cubed precision / **F1**:

| | CPU-seconds | overall | the day's mentions | old entities that the day joins or splits |
| --- | --- | --- | --- | --- |
| Splink 4.0.16 | 8 (7-8) | .950 / **.932** | .949 / **.933** | .74 / **.83** |
| coref | 7.9 (7.4-10.5) | .966 / **.958** | .969 / **.957** | .86 / **.84** |

Both add about 3,800 mentions a core-second.
