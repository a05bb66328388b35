# Days that divide an entity

## The problem

On the profile `text`, `coref bench --quality` failed: the entities that days join or split were .026 to .039 of B-cubed F1 below resolving from scratch, where .02 is allowed ([first seen here](offers-that-seldom-gain.md#what-we-built)).

We compared the two results under one model (200,000 mentions, seed 9315), and found the best partition of each group of up to 13 mentions by trying all.

| | joins: precision, recall | splits: precision, recall |
| --- | --- | --- |
| after the days | .961, .744 | .649, .789 |
| the highest score | .968, .764 | .673, .803 |
| from scratch | .966, .761 | .703, .816 |

We had guessed that a move was missing. That is less than half of it for the splits, since **resolving from scratch beats the best partition**. Where the two results differed, the days had the higher score in 53 cases, and the lower in 56.

A father and his son share a name and an address, and four old mentions of them are one entity. A day brings a birth date for each. The first to be tried joins the entity, and the second is kept out. In prose the phone number or e-mail address that ties two old mentions to the second is one word of thirty, and often not among its keys. So the partitions differ by a few nats, and moves leave all four with the first.
From scratch, the two with birth dates are placed first, and each other mention chooses between them by itself, before it has neighbours to hold on to.

## Options

F1 of those entities on that corpus, where resolving from scratch has .810. The counts are of ten days' 60,000 mentions.

| when an entity with new mentions ends in pieces | F1 | tries | proposals |
| --- | --- | --- | --- |
| before: keep the result of the moves | .785 | | 218,000 |
| cluster it again from single mentions, and keep the higher score | .797 | 2,555 | 262,000 |
| that, in the rounds too, and with no mention refused as hopeless | .799 | 2,960 | 273,000 |
| keep the new clustering whatever the moves scored | .813 | 2,554 | 262,000 |
| that, only if an old mention would gain with a new one that ended elsewhere | .813 | 1,010 | 243,000 |
| that, in the rounds too | .813 | 1,254 | 250,000 |
| not in the rounds, and unless it scores 4 nats less | .810 | 942 | 244,000 |
| **unless it scores 8 nats less** (`Reclustering`) | .813 | 942 | 244,000 |

So the search here prefers an order of placing to a few nats. The new clustering must still score more than the entity did with its new mentions apart, so no stage lowers the score, and the corpus's score ended higher on every corpus below. The idle search keeps only gains, so it may undo some of these choices. That was not measured.

Reading phone numbers and e-mail addresses out of prose, as birth dates are, would let the score itself tell the two apart. It was not tried: it changes every stored summary of a text, and adds a pattern to each mention's path.

## On other seeds

The search alone, with rows in memory. Each has 200,000 mentions and ten days.

| F1 | joined or split: before | now | from scratch | all mentions: before | now |
| --- | --- | --- | --- | --- | --- |
| `text`, 9502 | .783 | .806 | .815 | .9617 | .9622 |
| `text`, 9503 | .789 | .822 | .828 | .9638 | .9645 |
| `skewed`, 9504 | .915 | .918 | .908 | .9674 | .9675 |
| `mixed`, 9507 | .907 | .916 | .913 | .9643 | .9645 |
| `households`, 9506 | | | | .9894 | .9894 |
| `news`, 9505 | .783 | .784 | .844 | .8649 | .8650 |

**`news` would fail the same check, before and now,** and the order of arrival is not the cause: from scratch under the base's model it has .785. There the planted cases are a small source of their own, with no birth date or identifier until the days, which may be why the two fits differ. We left that.

`days-of-prose-lag-behind`, which is the benchmark itself on three nodes, holds with seed 9315.

## The cost

It is tried once for 65 of a day's mentions. On 500,000 `ordinary` mentions (seed 9601), deciding and clustering again took 1.8 µs of the search's 142 for a day's mention, by the threads' CPU clocks in one run on a busy machine. In `WorkCountsTest` a day's mention allocates 0.5% more, and sends 0.2% more. A base and `resolve` do not attach, and are unchanged.
