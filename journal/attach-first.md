# Attach first: a day in 14 stages

**The problem.** A day took 21 stages of search on one machine, and up to 38 on 300 nodes. On a stock Spark each costs half a second or more however little it does.
Each new mention was made an entity, stored, offered, moved and mostly deleted again: 0.85 entities were minted for each, and 0.62 retired one round later. And the probes that the
last round would have made were dropped, so that an entity which changed late never looked again.

An early prototype with no network or disk had found that 70% of a day's mentions plainly join one entity, 26% start one, and 4% need the sampler.
It put a day's search at 47 µs a mention in place of 75, and at 12 to 14 stages.

## The design

New mentions probe the key index straight from the shard of their id, and are scored against old entities by the stages that a round uses. Only those that join none
are sampled by name. One general round follows, for new entities and for merges of old ones. What that round changes probes in the *next* epoch, in the stages that
the next epoch runs anyway. [The stages](../docs/inference.md#stages).

This removed the entities that look before they are listed (`Unlisted`, and a mode in `Owner`, `Score` and `Probe`).

## What we measured

    ./coref generate --mentions 1000000 --seed 1502 --out c; bench/search/run c 10 8 32

That is the search alone, with rows in memory: a base in eight epochs, then ten days. A shared 32-core VM at a load of 30 to 60, so times are good to a tenth; counts and F1 are exact.
All rows have the model and keys of `962b518`. `870f913` has the variants as switches, but for the second and third row, which were earlier drafts of it.

| | stages a day | offers a mention | µs | B-cubed F1: all | the days | where days join or split |
| --- | --- | --- | --- | --- | --- | --- |
| gather first, three rounds (`962b518`) | 21.9 | 4.5 | 95 | .9593 | .9613 | .883 |
| attach, two rounds; what is left is sampled again in the next epoch | 20.0 | 6.7 | 104 | .9613 | .9626 | .892 |
| the same with one round | 16.1 | 7.5 | 113 | .9614 | .9627 | .892 |
| one round; only its probes are carried over; a mention that stays alone looks only at changed entities | 17.2 | 6.5 | 108 | .9607 | .9618 | **.858** |
| that, and entities that were joined do not probe by their new keys | 17.2 | 6.2 | 104 | .9606 | .9617 | .858 |
| the fourth, with nothing carried over | 15.7 | 6.0 | 101 | .9604 | .9612 | .857 |
| the fourth, with no sampling at powers of two | 17.2 | 6.5 | 99 | .9604 | .9617 | .858 |

In that corpus some days need further stages, for a value that turns common or a large entity that waits. With the base in six epochs none does:

| | stages | offers | µs | all | the days | join or split |
| --- | --- | --- | --- | --- | --- | --- |
| gather first | 20.6 | 4.4 | 96 | .9617 | .9632 | .887 |
| the fourth row above | 14.0 | 6.3 | 101 | .9626 | .9636 | .858 |
| **as chosen:** the fifth row, but a mention that stays alone probes again by all its keys | **14.0** | 6.7 | 101 | **.9632** | **.9643** | **.895** |

On a skewed corpus (`--mentions 600000 --seed 1503 --profile skewed`, four epochs) the busiest shard scored 2.1 times the median's proposals, where it had scored 6.0 times.

## What it costs

**Attaching first did not make the search cheaper.** It writes 0.9 entity rows a mention where there were 2.1, but it scores half as many offers again.
Through `serve` (`bench/one-day`, `89cd70c` against `7b7ed60`, side by side at a load of 70, one run) a warm day took 5.5 CPU-seconds against 5.1, and the base 91 against 104.
We kept it for the stages, which are what a cluster pays for, and for the accuracy.

## What we got wrong

- **We expected the prototype's saving.** But gathering by name is itself a saving: several mentions of one entity were offered once. And the first round used to pair
  new entities with each other, which now needs the second.
- **"A mention that stayed alone has met its neighbours, so it need not look again."** That saves 0.4 offers a mention and loses .037 where a day splits an entity. We believe the reason is
  that the neighbour has been split in the meantime, by another mention of the same day.
- **We thought the sampling at powers of two was waste.** It takes 29% of the entities that mentions join, against 4% for contradictions and 64% that need only the sum. But it finds a split for
  every 1.3 ms of CPU at size 4, and every 6 ms at 16. A merge from a weak candidate costs as much.
- **Sampling the carried entities again** in the next epoch, and probing by all their keys, cost 0.9 offers a mention for .0001 of F1.
- **Mentions whose entity was revised in the same epoch stayed alone.** They were sampled beside it, and Probe pairs no entities that were sampled together. A test found that.

## Where the offers go

Of a day's 30,000 mentions, with the old keys:

| | offers | of which gain | |
| --- | --- | --- | --- |
| attaching, four or more shared keys | 23,300 | 16,800 | |
| two or three | 30,000 | 4,700 | |
| one | 55,800 | 700 | without them, 2% of the attachments are missed |
| the round, two or more | 15,700 | 840 | |
| one | 41,700 | 130 | |

So each kind finds something. One cut is free, though. A mention with only weak candidates seldom attaches, and then has the same ones scored again in the round. So it now skips the first
scoring. With the new keys (`7b4ed6b`, six epochs), for a least vote of its best candidate:

| least vote | offers | F1: all | the days |
| --- | --- | --- | --- |
| none | 10.2 | .9637 | .9648 |
| **0.75: more than any one key has** | 9.1 | .9638 | .9653 |
| 1.1 | 8.9 | .9638 | .9657 |
| 1.5 | 9.0 | .9638 | .9658 |

A higher one moves more of the gain into the round, and in a crowded corpus that would bring on a second. What would help beyond this is to reject a candidate without reading it.
