# The lone mention is the one that travels

**The problem.** In a load on 500 real nodes, the copies of entities that are sent to be scored were 760 of a mention's 1,920 bytes of mail. That stage took 11 s of an epoch's 131, and only a tenth of that was computing.

We logged every offer of a load in ten sorted epochs. Its 1.5 million mentions were cut from 100 million by `bench/vast/Cut.java`, and the search ran alone, as in [the entry before](straight-to-the-owner.md#the-method).

| offers | for each mention | their bytes | that gain |
| --- | --- | --- | --- |
| all | 1.25 | 271 | 12% |
| the sender has more mentions than the receiver | 0.36 | 123 | |
| both have several mentions, and at most 0.45 votes | 0.16 | 44 | 0.4% |

A pair goes to its smaller entity, by the ranks in the blocking index. But one rank held all entities of one to seven mentions, which is most of them.

## Each change, with those above it

| | the load: bytes | F1 | a day: offers | bytes | F1: all, the days |
| --- | --- | --- | --- | --- | --- |
| before | 1,119 | .95442 | 2.30 | 1,545 | .96620, .96774 |
| a lone mention has a rank of its own | 1,077 | .95444 | 2.35 | 1,527 | .96640, .96783 |
| two entities of several mentions count as one mismatch | 998 | .95439 | 2.08 | 1,446 | .96638, .96781 |
| a crowded key pairs no entities that surely differ, as in a base | | | 2.00 | 1,378 | .96633, .96768 |
| **shorter messages, and very large entities exempt from that mismatch** | **973** | .95440 | **2.03** | **1,365** | .96633, .96768 |
| lost: that mismatch is added to those of the signatures | 955 | .95400 | 1.81 | 1,280 | .96626, .96754 |
| lost: it counts as two, in place of the third row | 958 | .95319 | | | |

The pieces of a very large entity crowd each other's keys, so they have few votes, and must not need more.
The shorter messages are a lone mention's copy without its handle, a removal without a signature, and two bytes in place of four for the super-entity that a posting comes from.

**We took the mismatch of two entities of several mentions out again.** A chain's branches share only a name, and it left 150 of them as entities of 140, 5 and 5 (`chain-is-taken-for-a-role`, on five seeds of five; on none without it).
The figures in this entry were measured with it. By the table it saved 0.27 offers and about 80 bytes. In `WorkCountsTest`, a day's mention now sends 1,339 bytes for 1,309, and a load's 876 for 851.

**What it costs.** A posting of an entity of two to seven mentions has nine bytes for eight, and an entity's second mention rewrites all of its postings. The figures include that mail.

## Both entries together

Each pair ran side by side. The mail includes the 246 bytes of a mention's text. The CPU and the allocation leave out reading and summarizing it.

| a day's mention: before, now | ordinary | skewed | text |
| --- | --- | --- | --- |
| offers | 4.82, 2.03 | 4.72, 1.91 | 4.43, 1.89 |
| bytes of mail | 2,042, 1,365 | 2,065, 1,348 | 2,042, 1,458 |
| KB allocated | 79, 58 | 78, 56 | 76, 58 |
| CPU µs | 89, 72 | 79, 64 | 80, 71 |
| stages of a day | 20.0, 18.6 | 21.0, 19.0 | 20.2, 18.4 |
| B-cubed F1 | .96612, .96633 | .96278, .96283 | .96054, .96018 |
| where days join or split | .884, .894 | .896, .905 | .780, .784 |

The skewed corpus has 600,000 mentions (seed 7302), and the text 500,000 (seed 7303). In the load, the offers' bytes fell from 317 to 205. None of this was timed on real nodes.

**The CPU fell far less than the offers.** Those that are gone were the cheap ones, whose scoring ended early.

Resolved at once, none of six public labelled sets and five further generated profiles lost over .0004 of F1. With 30% of a public set sent in ten days, `ofac_sanctions` lost most, .0012, and `aminer_authors` gained .0031.

`coref bench --quality` passes on 400,000 mentions of the ordinary profile (seed 8114) and of the skewed one (seed 8112). On the skewed one of seed 8113 it fails where days join or split, by -.024. Before these changes it failed there by -.028.

## The load: what we did not build

The plan was to send a base's mentions straight to the shard of their name, and to summarize, cluster and index them there. But the text must reach the shard of its id too, which drops repeats and stores it.
So 260 more bytes of text would travel, to save 130 of summaries and about 150 of profiles. That gains one barrier of twelve, and needs a way to take back a mention that admission refuses.

A profile of a load of a million in `serve`, before this entry's changes, has no large item. Of the service's CPU, the query index took 17%, compiling 13%, summarizing 12%, the first sampling 8%, scoring 7%, the fit 7% and segments 6%. The whole round took 18%.
**So the search cannot halve a load.** What stands in the way is the bytes: 720 of segments to each further copy, beside the mail.

## What is left in a day's search

| | bytes | µs |
| --- | --- | --- |
| look-ups and their answers | 270 | 6 |
| the mention to its owner, attaching and sampling | 160 | 26 |
| updating the index, and pairs | 230 | 7 |
| offers and their scores | 410 | 24 |
| moving and sampling along edges | 40 | 6 |

Half of attaching is the sampling and collapsing of the entities that mentions contradict, fill or fail to join. Two fifths of the offers' bytes are between old entities of several mentions each, and one in fifty of those gains.
