# Confidence, the review queue, strictness and learning from answers

**The problem.** The pages judged a mention by its own gain, and called two thirds of the misplaced ones "strong evidence". There was no way to be stricter, and nothing that an analyst knew reached the model.
[The guide](../docs/analysts.md#confidence) has the current figures. Those here are from one run each, on a shared machine; times are CPU time.

## Finding an entity's weak cuts

A mention's probability is 1 / (1 + e^(-a/2) + e^(-c/2)). Here a is what the score loses if the mention leaves, and c the least that it loses if the mention leaves in a minority, both in nats.
The designs differ in where the minorities come from:

- **keys:** up to 16 groups that share a blocking key, of which the two weakest are improved by one pass;
- **tree:** the groups that appear when the entity is merged again, the best pair first.

Each can work on all mentions, or on the *units* of the entity's row, where a large entity is at most eight sub-entities and a few mentions.
The commit "Compare the ways to find an entity's weak cuts" has all of them. Each cell is the share of the wrong mentions that are among the least sure 5%: of all, and of those in entities of over 20.

| | aminer_authors | fec_committees | historical_50k | ofac_sanctions | generated | skewed | µs a mention |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no groups | .19, .13 | .26 | .51, .14 | .23, .08 | .45, .32 | .51, .51 | 2 to 5 |
| keys, mentions | .27, .22 | .26 | .76, .43 | .20, .02 | .54, .37 | .59, .56 | 7 to 22 |
| keys, units | .30, .31 | .26 | .81, .58 | .21, .04 | .54, .41 | .60, .65 | 6 to 22 |
| tree, mentions | .25, .24 | .26 | .82, .58 | .19, .02 | .54, .41 | .61, .69 | 6 to 77 |
| **tree, units** | .30, .34 | .26 | .81, .58 | .20, .04 | .54, .41 | .61, .69 | 6 to 17 |
| both, units | .29, .34 | .26 | .81, .58 | .19, .04 | .54, .41 | .61, .69 | 9 to 25 |

We chose the tree over units. It is as good as any, has no constants, and reads one row and no mention. Improving its cuts by a pass changed nothing.
**The wrong guess** was that sub-entities would be a poor stand-in for mentions. They are no worse, since their boundaries were drawn where the entity is weakest.
Groups do not help ofac_sanctions, whose false merges are of entries with the same aliases. Rounding to hundredths and capping at .99 loses some order among the surest mentions: the .41 of large generated entities is .32 as users see it.

## Screening and reconciliation

They took a gain for the log odds, while a mention's confidence halves it. We held back a twelfth of the mentions, left a fifth of the entities out of the corpus, and judged each row's best candidate from the blocking index.
Each cell is the gap between stated and true rates, and the log loss.

| | whole rows: gain as it is | halved | name alone: as it is | halved | automatic matches, wrong of all: as it is | halved |
| --- | --- | --- | --- | --- | --- | --- |
| aminer_authors | .050, .234 | .035, .238 | .106, .508 | .080, .469 | none | none |
| fec_committees | .067, .334 | .057, .290 | .034, .220 | .043, .213 | none | none |
| historical_50k | .014, .057 | .026, .061 | .028, .204 | .107, .257 | 6 of 2,490 | 2 of 2,353 |
| ofac_sanctions | .086, .399 | .049, .348 | .096, .550 | .092, .470 | 11 of 435 | 7 of 332 |
| generated | .019, .148 | .012, .141 | .022, .269 | .059, .280 | 2 of 3,186 | 2 of 3,151 |

Halving lowers the gap of whole rows on four sets of five, and raises that of names alone on three. We took it, so that there is one scale, in `Odds`, which answers recalibrate for all uses.

## A queue that is not stored

Keeping the candidates that an epoch scores and drops would rank the whole corpus. But each epoch would write them, and each merge, erasure and refit would have to mend them. We did not build that.
The queue instead sweeps the entities' short profiles once for each class of size, and examines 512 entities for a request. A merge's stake is at most twice its smaller side, so listing it under that side makes the classes a rough order of stakes.

Our first choice of an entity's cut was that with the highest probability times stake. A test showed that it took a mention of the mother along with the daughter's three: both cuts had a probability near 1, and the wrong one was larger. Odds times size does not saturate.

Three kinds of pair are listed whatever their probability. On the generated sets, 86 to 100% of those with one identifier were truly one, 12 to 13% of the "branches" (22 to 86% on the open sets), and 4% of those with another birth date (1 to 16% on the open sets).

## Strictness and weights

Both are a `Tuning`, which follows the fitted model's bytes only if it is not the default. So stored models keep their versions, and need no rebuild. A fit and a refit's trial run without it.
A weight multiplies a factor's total for an entity, in integers. Weighing a delta would round otherwise, and the score would drift.

A service stores only the tuning that is wanted, and the distributor requests refits until the model has it. One request along with the change would be lost in a refit that is already rescoring, or in a crash between the two writes.
A change needs new scores but no new summaries, so a whole refit does more than is needed. It is rare, and a second way to rescore would be one more to keep exact.

Strictness 4 halves the loss of precision on aminer_authors, historical_50k and ofac_sanctions. On fec_committees and the generated sets it removes only 31 to 40%, and 8 removes about half: their false merges are mostly of records that agree in everything.

## On a cluster

Three nodes on three shared cores held 100,000 mentions of the skewed profile. The explanations of 10,000 random mentions had a gap of .008, with 66% of the wrong ones among the least sure 5%; in collapsed entities .013, and three of five.
From Python, an explanation took 6 ms (16 in the entity of 10,000 mentions), an entity's suggestions 4 ms, 50 questions 0.65 s, and the whole queue of 10,870 suggestions 37 s, since each page examines its 512 entities again.
Strictness 4, with a restart of all nodes on the way, gave a precision and recall of .984 / .932, where `resolve` has .985 / .927. Back at 0 it gave .976 / .958, for .975 / .957.
`resolve --confidence` took 27.2 to 28.6 CPU seconds for 100,000 mentions, and 23.9 to 26.4 without, in three runs each.

## Answers

A question's id encodes its evidence, without any tuning. So the service stores no questions and no answers, `resolve --labels` needs no second pass, and an erasure leaves nothing to find.
The price is that users keep the files, and that pairs of their own choosing cannot be given. Those would bias the offset anyway.

With 300 answers the measured gap of close calls is noisy, and where it begins near .05, as on the generated sets, a draw can leave it higher.

## On eight sets

![Stated confidence against the share of mentions that are right](../docs/pictures/calibration.svg)

| set | gap | wrong mentions that are among the least sure 5% | both, in entities of over 20 mentions | missed recall that suggestions show | suggestions for each entity |
| --- | --- | --- | --- | --- | --- |
| aminer_authors | .023 | 30% | .033, 35% | 42% | 4.3 |
| febrl3 | .010 | – | – | 100% | 0.0 |
| fec_committees | .043 | 26% | – | 29% | 0.3 |
| generated_ordinary | .005 | 54% | .007, 32% | 52% | 0.5 |
| generated_skewed | .008 | 61% | .010, 68% | 47% | 0.7 |
| historical_50k | .012 | 81% | .020, 58% | 36% | 0.6 |
| ofac_sanctions | .038 | 19% | .543, 4% | 41% | 1.1 |
| patstat_companies | .024 | – | .023, – | 21% | 0.8 |

Most of the wrong mentions in the large entities of ofac_sanctions are one charity, which is listed in eight countries under the same aliases.

| set | precision / recall at strictness -4 | 0 | 4 | 8 | gap of close calls | after 300 answers | F1 gained by them |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aminer_authors | .745 / .905 | .930 / .848 | .980 / .731 | .990 / .572 | .081 | .022 to .027 | -.002 to +.001 |
| febrl3 | 1.000 / .999 | 1.000 / .999 | 1.000 / .999 | 1.000 / .999 | – | it has 2 questions | +.000 to +.000 |
| fec_committees | .914 / .938 | .951 / .926 | .966 / .901 | .977 / .842 | .129 | .049 to .093 | -.001 to +.000 |
| generated_ordinary | .962 / .969 | .975 / .964 | .983 / .945 | .987 / .890 | .045 | .041 to .062 | +.000 to +.001 |
| generated_skewed | .949 / .961 | .975 / .957 | .985 / .927 | .988 / .858 | .040 | .026 to .061 | +.000 to +.001 |
| historical_50k | .972 / .964 | .990 / .960 | .998 / .928 | .999 / .848 | .052 | .024 to .039 | +.000 to +.000 |
| ofac_sanctions | .894 / .847 | .961 / .785 | .981 / .724 | .996 / .639 | .147 | .023 to .030 | +.013 to +.015 |
| patstat_companies | 1.000 / .851 | 1.000 / .847 | 1.000 / .839 | 1.000 / .773 | – | it has 34 questions | +.004 to +.004 |

The *gap* is the mean difference between the stated and the true rate, over ten bins. Precision, recall and F1 are B-cubed. The labels stood in for the analyst, and the last two columns give the range of three draws.
The generated sets have 100,000 mentions, from seed 11. [`bench/confidence`](../bench/README.md#other-benchmarks) measures it all, and [here is its output](../bench/results/confidence.txt).
