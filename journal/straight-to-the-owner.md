# A day's mention goes straight to its owner

**The problem.** On real nodes, finding and scoring a new mention's candidates took 16 s of a day's 88, and 1,079 bytes of mail. The first two rounds took 24 s more. There, 100 bytes of mail cost as much as 5 µs of computing.
Each mention was scored against three candidates, and then once more by the winner's owner.

**The roofline** is one look-up of each key, one copy of the summary to the owner and one score: about 400 bytes. Only the quarter of the mentions that join nobody need more.

## The method

The search alone, with rows in memory and 16 shards, on one thread of a busy 32-core AMD EPYC VM. Six days follow a stored base, and the first is not counted. Counts and F1 are exact. CPU times varied by a twentieth between equal runs, so we went by counts.
The corpus is `coref generate --mentions 1000000 --seed 7301`, unless said otherwise. *Bytes* are all mail of a day's mention up to the end of the search, of which 246 are its text.

We logged every offer of three days:

| offers of a mention | for each mention | that gain |
| --- | --- | --- |
| its best candidate, with over 2.5 votes | 0.51 | 98.5% |
| with 1.5 to 2.5 | 0.18 | 86% |
| with fewer | 0.13 | 42% |
| its other candidates, beside a best of over 1.5 votes | 1.57 | 6% |
| its other candidates otherwise | 0.70 | 6% |

So the votes say nearly all that the score does. The other candidates matter mostly because the mention may connect them with the winner.

## Each idea by itself

| | offers | bytes | F1: all | the days | where days join or split |
| --- | --- | --- | --- | --- | --- |
| before | 4.82 | 2,042 | .96612 | .96727 | .884 |
| a clear winner of 1.5 votes is not scored first | 4.36 | 1,952 | .96626 | .96756 | .896 |
| no other candidate that shares only keys of the winner | 3.52 | 1,800 | .96599 | .96715 | .884 |
| a look-up gets no answer from a key of over 8 holders | 4.28 | 1,831 | .96615 | .96760 | .883 |
| of over 5 | 3.90 | 1,755 | .96611 | .96755 | .884 |
| lost: other candidates need 0.75 votes | 3.74 | 1,863 | .96593 | .96702 | .883 |
| lost: a mismatch of signatures needs 1.1 votes | 3.97 | 1,858 | .96561 | .96620 | .872 |
| lost: no parts are tried after a loss of 10 nats | 4.80 | 2,028 | .96555 | .96610 | .867 |
| lost: an entity that has grown by half does not probe again | 4.78 | 2,025 | .96611 | .96729 | .884 |
| lost: the rounds pair as strictly as a base's | 4.44 | 1,897 | .96600 | .96689 | .882 |

The second row raises F1 where days split entities. We believe the reason is that a mention which contradicts its entity now reaches the sampler, where scoring tried only three parts.
The third works because two entities that are listed under one key have been paired before. Only a key that the winner gains with this mention is news.

Strict pairing looked cheap here. But on `historical_50k`, whose dates have many typos, it cost .0021 of F1 when 30% of the set came in ten days. We left it out.

## No scoring at all

With the first three ideas few offers were left before the owners, and they still had two stages of their own. So we tried without them: the winner is chosen by votes alone, and a mention without a clear one becomes an entity, which the first round scores anyway.
All of these rows have strict pairing.

| | offers | bytes | F1: all | the days | join or split |
| --- | --- | --- | --- | --- | --- |
| the three ideas, and the rest is scored | 2.32 | 1,415 | .96605 | .96734 | .896 |
| no scoring; the winner needs no lead | 1.69 | 1,415 | .96585 | .96651 | .897 |
| 1.5 times the votes of the next, 1.5 votes and no mismatch | 2.04 | 1,528 | .96571 | .96680 | .879 |
| 1.3 times, and 1.1 votes | 1.87 | 1,470 | .96610 | .96754 | .896 |
| **1.3 times and 0.75 votes, with the shorter messages below** | 1.82 | 1,350 | .96607 | .96744 | .893 |

It saves no CPU against the first row, but two stages, a reading of the entities' table, and the second mode of three stages.

- A look-up and its answer name the mention by a ticket of five bytes, and the key by its place among the mention's.
- The mention brings the keys that its owner lacks, so the owner derives none unless it samples.
- The owner refuses a mention that would lose 50 nats, without unpacking the entity. At 25 nats F1 fell by .003 where days split, and at 10 by .012.
- Votes are added up in primitive arrays.

Without strict pairing, as it was released, that is **2.30 offers and 1,545 bytes,** at an F1 of .96620, .96774 and .895. [The next change](lone-mentions-travel.md) has the other corpora, and the totals.

**A wrong guess.** We expected the first round's offers to be mostly repeats of those made while attaching. A sixth were.

**What it costs.** A mention with two good candidates is an entity of its own until a round has run. About 0.16 entities a mention now move in the first round, where 0.06 did.
