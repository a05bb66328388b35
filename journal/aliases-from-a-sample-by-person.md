# What the model loses at scale, and aliases from a sample by person

**The problem.** On 300 nodes, conflicts of names cost .037 of recall, and links that fell just short .034. On real records, one inventor of
patentsview_inventors had 575 mentions under 78 Korean names.

**How it was measured.** A model was fitted to 96 million generated mentions (seed 77). Under it a scratch program resolved two cuts: one circle
(a family with its companies) in 700, for recall, and one clan in 200, for precision among namesakes. *Attainable recall* is that of the first cut after
joining all true pieces that gain by it, so it does not depend on the search. `bench/vast/run` and `coref search-loss` now give the same kind of figure.
Real sets were scored on their tuning part. One run each, on a shared 32-core VM. Seeds move patentsview by .002, aminer by .004 and its variants by .03.

Of the .045 that the model lost, .021 were conflicts of names, and half of those were plain nicknames and romanizations: Kasia and Katarzyna, Chih-ming and Zhiming, Wong and Huang.
The fit was meant to learn them. But its sample by clan has some 3,000 persons, and a family name's alias is in another clan.

## What we kept (`240dc8c`)

| each with those above | attainable recall | precision |
| --- | --- | --- |
| before | .9554 | .9772 |
| two syllables in another romanization; pet forms; an associate may be a company without its legal form | .9595 | .9771 |
| **aliases from a sample by person** | .9638 | .9772 |
| unlisted whole values are rarer in a thin sample; the rest, and new keys (`d7d06bb`) | .9661 | .9753 |

**The sample by person** (`NameVariants`) is drawn by the hash of an identifier, or of a birth date and a family name, and keeps only names. It found several hundred pairs: nicknames of
many languages, Cantonese family names, frequent typos, and a few wrong ones (Ingrid and Wolfgang). We could have lengthened `nicknames.txt` instead, but would have filled it from our
own generator's errors. It adds about 2% to the CPU time of `resolve` on a million mentions (4% while it parsed every mention). A source with neither identifiers nor birth dates gains nothing.

**The Korean entity** grew because a repeated similar name paid by its *share* of the entity, which a large entity dilutes. We had made
[the same mistake](names-on-real-records.md) with unrelated names. Now each repeat pays. The entity formed with two seeds of three, and since then with none of five.

With the search of `d7d06bb` on both sides (`bench/vast/run`, a cut of 394,000 from a billion), as B-cubed precision / recall:

| | before | after |
| --- | --- | --- |
| as generated | .9765 / .9445 | .9758 / .9521 |
| `-Dwithout=identifier,email,phone,org,associates` | .9650 / .8550 | .9598 / .8619 |

So on a register with little evidence it is a trade, and no gain.

## What lost

None of these was committed, but the last two.

| | |
| --- | --- |
| A cheaper missing word in a company's name | recall +.003, precision -.005: sister companies differ in just that way |
| Cheaper renamings; cheaper repeats of a conflict | under .001 |
| A field keeps what it adds to the rarer ones, and not an equal share | recall +.002, precision -.001; fec_committees -.002. One name on a million: .966 / .795 became .945 / .821 |
| A typo of a common name weighs as that name does | precision +.0003, recall -.0004 |
| A tighter bound in `gainAbove` for two different names | it stayed at 19% of the samples in a flight recording |
| One smoothing constant for all four rates (undone in `44655c7`) | patstat's bare names -.005, affiliations -.007 |
| One cost for a slip in names and in codes (undone in `d7d06bb`) | no set moved, but 5,000 people under one placeholder name became 2,502, chained by near birth dates |

We wanted under forty constants, and set seventeen to neutral values in turn. Most cost some set .003 or more, and one took aminer_authors from .89 to .65. One went.

## What is left, and what an ideal model could do

| recall lost at 96 million | | could it be won? |
| --- | --- | --- |
| planted joins whose evidence has not come yet | .005 | no |
| over 4 nats short: mostly a common name and nothing else | .005 | no |
| under 4 nats short | .009 | perhaps half; false merges that gain under 4 nats cost .006 of precision |
| companies' names: a dropped word, or an undeclared renaming | .010 | in part, by learning which words mark a sister company |
| persons' names and codes: marriages, a nickname's initial, a typo in a nickname | .005 | in part |

Planted splits cost .007 of precision, and fathers and sons without codes most of another .011. So we judge that an ideal model would reach about .98 / .98. That is a reading of errors, and no bound.

ofac_sanctions' worst merge is one charity, listed in eight countries under the same 22 names. They agree in 22 rare names and differ in one address, as a true multinational's mentions do.
At its learned rate a differing country costs 2 nats, and we found no general rule that parts them.
