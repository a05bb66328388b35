# Counting words over the whole corpus

**The problem.** On 300 nodes, recall fell from .926 at 200,000 mentions to .783 at 900 million. The prior then costs 19 nats, and the sample of 55,000 gives every word that it has under three times the same 11.
So a unique family name paid no more than one that ten thousand people have. Of the .217 lost, .034 was links that fell short by under 4 nats; .088 was the search's and the keys'.

## First, the ceiling

Before building a counter we gave the model the *true* counts, from the labels. One clan in 200 of 100 million ordinary mentions (`bench/vast/run`, at `f378582`, with a scratch program that edits the model). B-cubed:

| | precision | recall | F1 |
| --- | --- | --- | --- |
| the sample | .9744 | .9469 | .9605 |
| family names and first words, by entity | .9723 | .9475 | .9597 |
| the same, by mention | .9714 | .9474 | .9593 |
| words and whole names, by entity | .9720 | .9506 | .9612 |
| the same, but only names of 50 mentions or more | .9714 | .9504 | .9608 |
| words and whole names, by mention | .9688 | .9508 | .9597 |

We had expected a large gain, and perfect counts gave .001. Our generator was the reason: its rare names are coined from a few tens of thousands, so the sample's one estimate is about right for all of them.
Real family names have a tail of millions. The new profile `mixed` has one.

The table also says what to leave out. Counts by mention are nearly as good as counts by entity for words, and for whole names they are worse than the sample. So we count words only.

## What we built (`33e54c0`)

Two stages at a fit. Each shard counts the words of its names, and sends each count to the word's shard, which hands the distributor its commonest: 400,000 in all. The rest share one estimate.
A count carries a bitmap of the whole names that the word was seen in, so one much-named person does not make a name common. Words that the sample listed keep their rarity, which is by entity.
The counts are frozen in the model, so a day pays nothing and an export carries them.

A count-min sketch in the model would have needed no exchange. But a thousand shards would each send the distributor all of it.

| B-cubed precision / recall / F1 | the sample alone | with counts |
| --- | --- | --- |
| 4 million, ordinary | .9685 / .9347 / .9513 | .9680 / .9370 / .9523 |
| 4 million, mixed | .9657 / .9293 / .9472 | .9666 / .9310 / .9485 |
| one clan in 200 of 100 million, mixed | .9669 / .9238 / .9449 | .9642 / .9318 / .9477 |

The cut is `bench/vast/run X 100000000 200 mixed` (at `962b518`), which leaves both models in X. The others are `coref generate --mentions 4000000 --seed 11` and `coref resolve`, with `Sample.THIN` raised for the first column.
One run each, on a shared, busy 32-core VM. The model of the cut grew from 0.4 to 3.6 MB, and `resolve` of 4 million took 5 to 6% more CPU.
Pairwise F1 rose by .001 at 4 million, and from .881 to .890 on the cut. The worst false merge of the ordinary corpus grew from 204 misplaced mentions to 358; the other two shrank a little.

**The gain is small,** and part of it is paid in precision. It grows with the corpus, as it should, but we did not measure beyond 100 million. Addresses, telephones and associates
still have the sample's rarities: counting them would read every attribute twice, and send ten times as much. The larger loss at a billion is the search's, and is untouched.
