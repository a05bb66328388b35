# Names on real records: what the corpus can say about a word

**The problem.** At `f378582` the model's worst errors on real data were large false merges, and most began with a name.
19% of the distinct companies of GLEIF shared an entity with a differently named one. One "inventor" had 3,795 mentions
under 212 names, such as Junyi Li, Jinhua Liu and Jun Li. A son's birth date in a notice became his mother's, and
`0000-00-00` was a year that conflicted with every date. Other names stayed apart that should not: Jo and Cho, or a former
name that the record itself declares. In every case the found partition outscored the truth, so the fault was the model's.

**How it was measured.** Each set was resolved whole, as by `coref resolve --seed 0`, on a shared, busy 32-core VM.
True entities with `crc32(label) % 3 == 0` were held out: we neither scored nor read them until the last run. The trials
below are of the other two thirds, with constants switched by hand in a scratch harness that calls the same command;
`bench/accuracy DATA` gives the same split. One seed each. Differences under .005 on aminer and patstat are noise.

## Where it stands

F1 is B-cubed / pairwise, before and after. "After" is the code of `63248a6` without `c2dec1d`, so it includes the
factor for long texts and the fit by source.

| | tuning part | held out |
| --- | --- | --- |
| fec_committees | .855 / .465 → **.936 / .830** | .852 / .458 → **.936 / .833** |
| ofac_sanctions | .817 / .475 → **.864 / .560** | .817 / .467 → **.863 / .540** |
| patentsview_inventors | .923 / .643 → **.934 / .910** | .904 / .522 → **.924 / .904** |
| gleif_distinct, B-cubed precision | .851 → **.973** | .852 → **.974** |
| historical_50k | .973 / .972 → .973 / .969 | .976 / .975 → .975 / .972 |
| febrl3 | 1.000 / .999 → 1.000 / 1.000 | 1.000 / 1.000 → 1.000 / 1.000 |
| patstat_companies | .898 / .813 → .900 / .813 | .976 / .980 → .977 / .982 |
| aminer_authors | .889 / .938 → .886 / .936 | .887 / .915 → .890 / .924 |
| generated, ordinary, 100,000, seed 7 | .965 / .987 → .968 / .988 | .962 / .987 → .966 / .990 |

The most strangers that any mention shares an entity with fell from 135 to 17 in FEC, from 3,771 to 556 in PatentsView, and from 126
to 56 in GLEIF. In OFAC it is still 116: seven listings of one charity, in different countries, share their names.

**What got worse,** in B-cubed F1, tuning part and held out: aminer as text -.008 and -.005; aminer from two sources -.005
and -.002; five aminer names +.004 and -.011; historical with unknown keys -.001 and -.006; 300 historical mentions -.004 and +.006.
Affiliation strings lost .005 and **.093**. They swing by .07 from seed to seed; the means of eight seeds went from .724 to .736, and held out from .708 to .700.

## Long company names

A name of five words with no legal form used to be a "description", which matched on 40% of its words. Turning that off
costs affiliation strings .28, so we looked for what tells the two kinds apart. Word statistics do not: a family of funds
shares words just as a university's departments do. Punctuation does. An affiliation lists its parts between commas.

| step | FEC | GLEIF precision |
| --- | --- | --- |
| before | .855 / .465 | .851 |
| only a list between commas is a description; 52 families of legal forms, in place of 29 (`72aa10c`) | .932 / .815 | .946 |
| a missing word costs its rarity, a missing number is a rival, similar words prove only their common letters (`476975d`) | .936 / .831 | .966 |
| the first search starts from the odds that repeated names show (`a89cc19`) | .936 / .830 | .974 |

Equal names alone give .978, so little is left. What lost:

- **A cap on what any inexact name can prove** (2 nats above a unique value) gave GLEIF under .01, and cost patstat's bare names .052.
  A small corpus has a low cap, and a typo still has its full cost.
- **No credit for a long name's further words** (`460a810`) gave GLEIF .975. But two groups of mentions of one long name then
  hardly paid for their merge: the 364 of "Koninklijke Philips Electronics" fell into two entities. We took it back.
- **A dearer conflict of legal forms** (.4 of a conflict, for .22) gave GLEIF nothing, and cost patstat .019.
- **Every name without a legal form as a description,** in a source of affiliations: .700 against .736, over eight seeds.

## Short, common names

We guessed that a similar word which is a common name itself should simply not match. It works for inventors, and ruins the sets in which
Muhammad and Mohammed are both common. Changes in B-cubed F1, and PatentsView's pairwise F1:

| a similar word that is common too is | PatentsView | OFAC | generated | historical |
| --- | --- | --- | --- | --- |
| a slip, as before | .643 | 0 | 0 | 0 |
| no match | .847 | -.024 | -.012 | -.003 |
| a variant, as of a relative | .834 | -.027 | -.006 | 0 |
| no match, unless learned to be an alias | .898 | -.016 | -.003 | -.002 |
| a `LOOKALIKE`: cheap once, and dear to repeat where no codes can check it; or an alias (`72aa10c`) | .871 | 0 | +.001 | -.001 |
| and a common short form (Jun of Junyi) is one too; repeated similar names pay for what text shares by chance (`476975d`) | **.923** | +.022 | +.003 | -.001 |

The last row has that commit's other changes too. Counting a word's bearers by distinct names, and not by entities, lost: .823.

**Aliases** are learned without a partition, which would confirm itself. Two mentions that agree in one end of the name and in a rare
value vote for the two words at the other end. Relatives and chance pair any words as often as each is seen, so a pair is listed
only if it far exceeds that. It finds Kasia and Katarzyna, Wong and Huang, Volodymyr and Vladimir, and in PatentsView one pair alone,
which is wrong (Hiroshi and Hitoshi). Some pairs with two votes are one woman's two family names.

## An entity that grows by contradicting itself

A repeated identifier earns n log n, so that it can pay for a former name. We tied its rate to the cost of repeating an unrelated name,
which removes a constant, and means that one alias is always paid for. But then a placeholder pays for any number of names.

Our first remedy (`476975d`) charged an entity whose commonest name had under a quarter of its mentions. It raised OFAC's pairwise F1 by .06,
and it was wrong: **a large, sound entity could dilute it.** A test of unsealing failed, and its trace showed 110 strangers gaining by
joining a person of 50 mentions. Any cost by shares has that fault. The cost is now the entropy of the unrelated names (`68af15f`), which merging
does not dilute. Charged in every corpus, it cost patstat .027, so it applies only where there are identifiers.

Two more loopholes are closed: a rival identifier earned proof for its own repeats, and a neighbouring number paid less, the larger its host was.

## Relatives, again

*Strictness* was learned from the share of all lookalikes that differ in both name and code. So a register whose sample showed no such pairs at all
was taken to have no relatives, and once sources were fitted apart, 100 of 100 planted subsidiaries joined their parents. Only pairs whose names differ
tell anything. Among those the share needs no scaling, and is the strictness itself (`d6d4878`): .03 in historical, .14 in febrl3, .37 in OFAC and .94
for generated people. That removed a constant, and gave OFAC its last .02.

Without codes it stays an assumption, from the share of names with legal forms, and that is a real trade-off: assuming nothing from them
gave OFAC +.023, and took the precision of generated companies without identifiers from .954 to .889.

## Dates, facts and spellings

- A date's rarity is its year's plus its day's, counted by families. Counted by entities, the unjoined aliases of one person made their own
  birth date look common (7.8 nats in OFAC, for 9.4). A date with ten times the families of every date beside it is a placeholder.
- Missing dates written as `0000-00-00` took historical_50k from .974 to .813, and a quarter as `ddmmyyyy` to .842. Now neither costs more than .001.
- A fact in a context is dropped if someone else was named last before it. Of 100 planted mothers, 98 were parted from their notice, and now none.
- Folding romanizations was worth only about .003 in OFAC. Keeping the evidence of a shared given name in a conflict was worth about .01.

## The cost

Ten hand-set constants went: `PROOF`, `AGAIN`, `LEGAL_FORM`, `SHORTENED`, `RELATIVES`, `RELATIVES_SHARE`, the floor under a rate, and three caps on dates.
Ten came: `SLIP_RARITY`, `SURPRISE`, `LETTER`, `PLACEHOLDER`, a lifetime's years, the century of a two-digit year, half the cost for a name's last
words, one slip in five folded letters, the floor under the relatives' surcharge, and the factor of the entropy. So the names have no fewer than before,
and `Likeness` still has its thresholds of length. We tried to drop `COPIED` and `NO_ACCIDENT`; each cost a patstat set .02.

On a generated million the new classes have about 5% of the samples in a flight recording of `resolve`.
Its B-cubed F1 went from .958 to .960, and its worst false merge from 103 strangers to 30 (`coref generate --mentions 1000000 --seed 11`).

## A sound-alike that bridged a hundred names

With all of the above, one seed in three still put 1,822 mentions of patentsview_inventors under 246 spellings into one entity. A table of the pairs' name terms showed the bridge.
Seung Hoon Lee and Seung Won Lee conflict, at -29 nats. But Seonju Lee cost each of them only 2.5, and was no rival: Seonju sounds like Seung, which is two slips, and the other
syllable passed for a middle name. Two slips and a missing word are now a lookalike (`6cb26dd`). On the tuning part, with seed 0, pairwise F1 went from .871 to .930, and five other
sets moved by .003 at most (`bench/accuracy`). We found this after the held-out third had been scored once, by looking at the largest entity of the whole set.

That entity still has 575 mentions under 78 spellings. Given names of one word that have the same consonants, such as Seonghun and Seungjun, still pass for slips unless the sample has both.
