# The model: three factors, and what it took to make them behave

Later changes: [serial numbers](serial-numbers.md), [recall in a vast corpus](recall-in-a-vast-corpus.md), and [the cost of a score](the-cost-of-a-score.md), which overtakes the times here.

**The problem.** [Two early models](two-early-models.md) each won on some data and lost on other
data. We needed one that is right for registers with households, for noisy lists, for text about one
name and for a few hundred mentions; that stays small at 3 billion; and whose changes cost what they
move. [docs/model.md](../docs/model.md) describes the result. This is how it came about.

All figures are B-cubed, one seed, on a 32-core Xeon VM at 2.3 GHz under a load of 50 to 90. **None is
held out**: the constants were chosen while looking at these sets. We saw the generator's output and
our errors on it, but not its source. The trials under "How it came about" and the ablations used one
sampler over all mentions (`Fitting.fit`, then `Fitting.partition`) from a scratch harness, which is
quicker than `coref resolve` and came within .003 of it on the public sets. "Thin" is 30,000 mentions,
under two an entity, from the second prototype's generator, which is not in this repository.

## Where it stands

`bench/accuracy DATA`, at `68a57a1`:

| | precision | recall | F1 | to beat |
| --- | --- | --- | --- | --- |
| historical_50k | .987 | .962 | **.974** | .970 |
| febrl3 | 1.000 | .999 | **.9995** | .999 |
| patstat_companies | 1.000 | .848 | **.918** | .836 |
| aminer_authors | .957 | .826 | **.887** | .877 |

| variant | F1 | variant | F1 |
| --- | --- | --- | --- |
| historical, 300 mentions | .987 | patstat, 300 mentions | .926 |
| historical, at most pairs | .963 | patstat, names only | .812 |
| historical, mostly singletons | .985 | aminer, one name | .960 (as good as merging all) |
| historical, unknown keys | .972 | aminer, five names | .888 |
| febrl, 300 mentions | 1.000 | aminer, all as text | .863 |
| febrl, no identifier or address | .993 | aminer, long noisy texts | **.406** |
| febrl, unknown keys | .999 | affiliations, rough labels | **.653** |
| three sets mixed | .904 | | |

`coref generate --mentions N --profile P`, then `coref resolve` and `coref evaluate --subset` on the
base. Precision / recall / F1, with the rule matcher's F1 in brackets
([the rivals](strong-rivals.md); Splink's is lower on each). The last column is at `82366aa`.

| | 100,000 | 1 million | 5 million |
| --- | --- | --- | --- |
| ordinary | .974 / .952 / .963 (.952) | .968 / .944 / .956 (.948) | .970 / .932 / .951 |
| text | .970 / .951 / .961 (.950) | .962 / .945 / .953 (.947) | .968 / .937 / .952 |
| skewed | .974 / .944 / .959 (.937) | .970 / .933 / .951 (.925) | .971 / .918 / .944 |

Recall falls by about .01 for each tenfold, since the sample stays the same and lists ever less of
the corpus. Nothing larger was measured.

On 200,000 ordinary mentions, one thread's CPU time: a fit 11 s, `offer` 10 µs (cold, and much of the
corpus kept), `summarize` 13-16 µs, `read` 1 µs, `add` 2.6 µs, a `gain` and an `add` 3-4 µs. A summary takes 104
bytes and the model 255 kB. We had aimed at 10 µs, 1-2 µs and 100 bytes.

## What each part is worth

At `82366aa`, with one part taken out by editing the named constant or line. F1; "ordinary" has
30,000 mentions. Differences under .005 on aminer and patstat are noise.

| without | ordinary | thin | historical | aminer | patstat | febrl3 |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | .964 | .961 | .972 | .886 | .916 | .9995 |
| a cost for repeated rivals (`AGAIN`, `RIVALRY` = 0) | **.915** | .961 | **.944** | **.018** | **.600** | .9995 |
| conflicts that outweigh lists and text (`CHANCE_SHARE` = 0) | .964 | .961 | .972 | **.018** | .922 | .9995 |
| spread (`SPREAD` = 0) | .963 | .961 | .970 | **.632** | .914 | .9995 |
| the cost of a miss (`MISS` = 0) | .963 | **.951** | **.964** | **.782** | .917 | .9997 |
| dependent fields counting once (`independentShare` = 1) | **.955** | **.951** | .971 | .880 | .911 | .9997 |
| namesakes by whole name (`Namesakes.list`) | .963 | .956 | .971 | **.782** | .918 | .9995 |
| learned strictness: always lax | **.952** | **.926** | .971 | .881 | .919 | 1.000 |
| learned strictness: always strict | .964 | .961 | **.896** | .883 | .912 | **.994** |
| more leaders than one (`MOST_LEADERS` = 1) | .959 | .961 | **.952** | .877 | .919 | .9986 |
| the odds of having an entity to join | .962 | .962 | **.965** | .881 | .908 | .9994 |
| proof by identifier (`PROOF` = 0) | .962 | .961 | .972 | .886 | .916 | .9995 |
| EM: the first guess alone | **.957** | .955 | **.949** | **.813** | .914 | **.995** |

An F1 of .018 is a runaway: one entity took everything. Proof by identifier barely earns its place;
it stays because without it no large entity survives a renaming.

## How it came about

**Implied values without a table.** The second prototype's largest gain came from a table of which
value implies which, as large as the vocabulary. We let weights differ from mention to mention
instead: each mention deals one budget among its own tokens, and a token earns its holders' mean
weight. Only a small matrix by field is learned. Nothing is looked up for an unseen address.

**Text: a cosine, then just another field.** The first version (`1ef104f`) had the prototype's cosine
term, which grows faster than an entity's size. On the text profile it outgrew every conflict of
names and merged households, and its bias split a 1,000-mention company by 3,000 nats. It scored .866
there (100,000 mentions), .858 on aminer and .430 on aminer as text. Words as ordinary tokens, with
spread (`7013937`), gave .937 (30,000 mentions; with stated birth dates and dearer rivals, which came in the same step), .835 and .814, and
one factor fewer.

**Shared evidence grows with size.** We guessed that counting each value once would keep a merge's
gain near one mention's worth. Wrong: spouses with 10 and 7 mentions shared 80 nats of addresses,
associates and filing dates. Conflicts had to grow too, linearly for what is never legitimate, and
with the root of the count for a former name. Then came two loopholes. A total stranger was cheaper
than a near miss, so Philips absorbed DSM in order to explain its own variants (patstat .57). And
"Steven", "Stephen" and "Steve" paid for one conflict with "Susan" between them; now a rival's
variants inherit its cost.

**Better keys exposed worse weights.** When rare values became keys by themselves, aminer fell from
.74 to .02 and historical's precision from .97 to .93: the search had been hiding the model's faults.
A large entity holds much of anyone's words and co-authors, so a conflict must cost more than a
mention's lists and text can earn.

**Strictness from names alone failed.** We hoped that the share of differing names among look-alikes
would tell registers from noisy lists where there are no dates. It is .13-.15 for noise, and .10-.24
for our generator's registers. The share that differ in name *and* date or identifier is .003 on
historical, and .08 to .48 in registers.

**EM has bad attractors.** On five aminer names, merging made each name look unique, which merged
everything (.64). So a name without codes keeps part of its first guess of namesakes. On names alone,
unmerged copies looked like namesakes, which kept 300 identical "Philips" apart. So bare mentions do
not count. The long noisy texts are still stuck: the first round merges almost nothing, and the next
believes it. Small sets of namesakes remain sensitive: the five names moved between .67 and .92 under
modest changes of `SPREAD`, `RARE` and `TOPIC`.

**A bug that looked like a law.** Recall fell from .93 to .90 between 100,000 mentions and a million,
and we were about to tune for it, when we noticed that the model was 18 kB. The sample kept the
lowest hashes of ids, and shards are ranges of that same hash, so it held one shard's share
(`4f7ecee`). The test of merged samples now divides mentions as shards do.

**Given and family names are not independent.** Precision on text fell to .952 at a million. Both
names tell of one origin, which the sample can measure: 0 nats on historical, 1.6 on the thin
register. Taking it off gave .963.

**Tuning gave little.** A search over the constants, one at a time, found one gain above .0003 in its first twenty steps, and
we stopped it. Nearly every real gain came from reading errors with their terms.

## Not tried

Nicknames and abbreviations learned from the sample (in the generated corpora, conflicts of names
are the largest cause of lost recall). Two mentions of one `doc` as evidence against, which would make
a giant's summary grow with its size. A sample that grows with the corpus.

## Accuracy, with a third of each set held out

One configuration and no labels. `bench/accuracy DATA --held-out`, one run each, *before* at `f378582` and *now* at `d7d06bb`. The figures do not depend on the machine, except that a service's
depend on where its epochs fall. [All rows](../bench/results/accuracy), with nineteen variants of the sets.

A third of each set's true entities was held out while the model was changed from the one to the other. They come from the same sets as the rest, so they show no more than that the constants are not fitted to single entities. Whole sets were looked at for their largest errors, and for aminer, historical_50k, febrl3 and patstat, part of the held-out third was in view by mistake while the factor for text was tuned.
A false merge "8 of 15" is an entity of 15 mentions, of which 8 are outside its largest true entity. Unlabelled and generated mentions count as outside.

| B-cubed / pairwise F1 | whole set, before | now | held out, before | now | worst false merge, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| fec_committees | .854 / .463 | .938 / .839 | .852 / .458 | .939 / .841 | 130 of 136 | 9 of 10 |
| ofac_sanctions | .817 / .472 | .863 / .560 | .817 / .467 | .863 / .537 | 99 of 112 | 110 of 126 |
| patentsview_inventors | .917 / .611 | .929 / .921 | .904 / .522 | .918 / .895 | 2732 of 3795 | 369 of 370 |
| gleif_distinct | precision .852 | precision .974 | precision .852 | precision .974 | 126 of 127 | 62 of 63 |
| aminer_long_text | .406 / .226 | .892 / .968 | .498 / .541 | .913 / .991 | 2 of 231 | 6 of 15 |
| historical_50k | .974 / .973 | .975 / .972 | .976 / .975 | .975 / .972 | 17 of 35 | 23 of 43 |
| febrl3 | 1.000 / 1.000 | 1.000 / 1.000 | 1.000 / 1.000 | 1.000 / 1.000 | none | none |
| patstat_companies | .917 / .828 | .917 / .826 | .976 / .980 | .975 / .982 | none | none |
| aminer_authors | .888 / .930 | .889 / .931 | .887 / .915 | .894 / .923 | 19 of 39 | 39 of 59 |
| generated_ordinary | .963 / .963 | .969 / .988 | .963 / .985 | .969 / .983 | 46 of 250 | 9 of 15 |
| generated_text | .960 / .963 | .965 / .979 | .961 / .981 | .965 / .978 | 12 of 40 | 15 of 312 |
| generated_skewed | .959 / .998 | .964 / .997 | .966 / .999 | .969 / .997 | 27 of 501 | 22 of 495 |
| generated_mixed |  | .961 / .973 |  | .961 / .973 |  | 9 of 237 |
| generated_news |  | .870 / .862 |  | .867 / .763 |  | 309 of 1454 |

Each mention of gleif_distinct is a different company, so only precision counts. The generated sets have 200,000 mentions.

[The results](../docs/results.md#accuracy) have the figures of 0.2.0.

Some things got worse. The worst false merges of ofac_sanctions, aminer_authors and historical_50k grew. Among the variants, B-cubed F1 fell on bare affiliation strings (.756 to .720) and on
five common names alone (.838 to .795). At `98ec7cd` patentsview_inventors had .933, and the five names .828: today's wider search finds more of the false merges that the model prefers. That explains the former, and half of the latter; the other half came with changes to the model.

At sizes that one machine cannot resolve, by `bench/vast/run` at `d7d06bb`, one run each. A cut has no false merges between different family names, so a whole corpus's precision is some .007 lower.

| B-cubed | precision | recall | recall lost to the model |
| --- | --- | --- | --- |
| a cut of 394,000 from a billion generated mentions | .976 | .952 | .038 |
| the same without identifiers, emails, phones, employers and associates | .960 | .862 | .121 |
| the first cut under a model for 3 billion (extrapolated: namesakes crowd as in one billion) | .979 | .947 | .044 |
| one name on 5 million of 20 million (`X 20000000 1 0.25`) | .961 | .791 | .182 |

Beside a million generated mentions (`--mix 1000000`), and sent to a `coref serve` that had settled on them (`--serve PORT`), with no request for a refit:

| B-cubed precision / F1 / pairwise F1; worst false merge | alone | resolved together | sent to the service, at `98ec7cd` |
| --- | --- | --- | --- |
| fec_committees | .951 / .938 / .839; 9 of 10 | .952 / .939 / .839; 17 of 20 | .951 / .938 / .834; 76 of 78 |
| ofac_sanctions | .961 / .863 / .560; 110 of 126 | .964 / .839 / .519; 96 of 108 | .965 / .836 / .523; 63 of 71 |
| patentsview_inventors | .914 / .929 / .921; 369 of 370 | .910 / .927 / .921; 369 of 370 | .913 / .930 / .889; 571 of 575 |
| gleif_distinct | .974 / .987 / .000; 62 of 63 | .973 / .986 / .000; 161 of 162 | .973 / .986 / .000; 62 of 63 |
| aminer_long_text | .977 / .892 / .968; 6 of 15 | .976 / .888 / .967; 10 of 19 | .978 / .938 / .977; 4 of 10 |
| historical_50k | .987 / .975 / .972; 23 of 43 | .985 / .972 / .969; 23 of 43 | .983 / .972 / .967; 23 of 43 |
| febrl3 | 1.000 / 1.000 / 1.000; none | .996 / .998 / .994; 10 of 16 | .997 / .998 / .994; 10 of 16 |
| patstat_companies | 1.000 / .917 / .826; none | 1.000 / .918 / .828; 1 of 10 | 1.000 / .919 / .827; none |
| aminer_authors | .937 / .889 / .931; 39 of 59 | .937 / .887 / .923; 41 of 61 | .941 / .886 / .929; 27 of 81 |

The service's figures are those of its next settled snapshot. Until its refit is done a new source is [left in pieces](a-new-source.md), and not merged wrongly.
