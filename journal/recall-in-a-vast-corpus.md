# Recall in a vast corpus

*`bench/vast/run` has since been replaced; the commands here are those of `962b518`. [What this entry missed](keys-that-survive-crowding.md).*

**The problem.** The model is fitted on 55,000 mentions, however large the corpus. We feared for
precision at a thousand times the size. On a cluster it held (.974 at 68 million), and recall fell
instead, to .883 from .944 at a million.

A cluster is too slow a way to try ideas. But nearly all confusion is within a clan (one family name,
or one first word of a company), so `bench/vast/run` streams a large corpus once, fits its model, and
keeps one clan in a hundred. Those two million mentions are as crowded as the 200 million, and resolve
in half a minute. Its figures are higher than a whole corpus's, since it sees neither renamings nor
false merges across clans: compare them only with each other.

**Where the recall went.** For each true entity that came out in pieces we asked what joining them
would gain. At 200 million, of about .10 lost:

| joining would | share of recall | whose fault |
| --- | --- | --- |
| gain | .029 | the keys, or the search |
| lose under 4 nats | .026 | the model, narrowly |
| lose more | .042 | too little evidence |

The false merges that we read were fathers and sons at one address, and companies of one group, just as
at a million. No entity ran away.

**Two causes that we could mend.**

1. All of a key's unlisted tokens shared one rarity, words and whole values alike, and the words
   decided it. So a whole company name under `org` counted no more than one of its words. Apart,
   they come to 14.6 nats and 10.7.
2. Two of a mention's nine keys were its name and its family name with an initial. For a Johnson among
   50 million entities the second finds nobody. Now the fifth and sixth heaviest values take its place.

B-cubed precision / recall, seed 77:

| | `run X 50000000 50` | `run X 200000000 100` |
| --- | --- | --- |
| before | .976 / .926 | .978 / .897 |
| whole values apart | .976 / .928 | .978 / .906 |
| **and values for crowded keys** | .976 / .934 | .978 / .912 |
| twelve keys a mention | .976 / .936 | |

Twelve keys cost a third more of the index and 8% more time, and were not taken. Dropping crowded
keys of birth dates changed nothing. Preferring whole values as keys gave .001, and needed a bit of
each token. At a million mentions F1 is as it was.

**What it cost.** Heavier lists made every conflict dearer, and patstat_companies lost .012 in some
runs, all of it one company that is an N.V. and a B.V. A conflict of legal forms now costs a quarter
less. While looking for that we found that our rewrite of the features had stopped an item in a list
from matching the same item alone.

**Not tried.** A sample that grows with the corpus. Tenfold should be worth about .01 of recall, but
the distributor holds the sample in its heap.

## A wider search

A cluster loads its base in dozens of epochs, and an entity looks around only when it changes. We suspected that this, and not the model, was why
recall fell to .835 on 384 million. So we loaded 1.4 million mentions, one clan in 200 of 200 million, in one epoch and in forty, with the limits of the search
as system properties (`da35fc7`; a scratch harness, on the Xeon VM). CPU is that of the stages.

| | recall | F1 | offers a mention | µs a mention |
| --- | --- | --- | --- | --- |
| one epoch | .902 | .9390 | 2.2 | 76 |
| **forty** | .891 | .9325 | 4.4 | 117 |
| and look again whenever the size passes a power of two | .893 | .9334 | 5.1 | 129 |
| and then by crowded keys too | .894 | .9337 | 6.3 | 137 |
| blocks of 64, not 24 | .894 | .9340 | 4.8 | 127 |
| every limit loosened | .904 | .9389 | 20.3 | 236 |

Epochs cost .011 of recall, and winning it back doubles the search. We left the limits as they were. The missed pairs that we read gained only a few
nats, though a person would not hesitate over them. That led back to the model: [one fact in two forms](one-fact-in-two-forms.md) gave twice as much.

## A second look: everything had become common

On real clusters recall went on falling: .905 at 24 million, .835 at 384. So we read more errors, now
with one clan in 200 of 200 million (`bench/vast/run X 200000000 200`, 1.5 million mentions). Trials ran on
173,000 of those, whole entities of a fifth of the clans, with changed constants that were not committed.

Pairs of two mentions each, with one name and one employer, were paying up to 7 nats of *spread*. A value
counted as common if more than seven entities had it. The sample cannot vouch for a rarity beyond 11 to
16 nats, so among 50 million entities nearly every value was common, and counted four times as much as at a
million. But spread is about sharing a value with a namesake by chance, and that does not get likelier
because strangers elsewhere have it too. Now a value rarer than 10 nats is never common. Keys still need
to know that it is crowded, so a token has a bit for each.

| on the 173,000 | precision | recall |
| --- | --- | --- |
| before | .981 | .893 |
| half the spread | .979 | .906 |
| no spread | .974 | .918 |
| a uniform sample ten times as large: a model of 1.9 MB | .978 | .911 |
| **common only below 10 nats** | .977 | .915 |
| that, and the larger sample | .972 | .926 |
| **that, and values take a name's weaker keys from seven holders on, not fifty** | .978 | .921 |
| *each of these against the first row:* | | |
| 14 keys a mention | .981 | .901 |
| six rounds; 20 candidates; 12 inside a worker | .981 | .893 to .894 |

We had expected the larger sample to be the cure. It buys what one constant does, for ten times the fit.

With [one fact in two forms](one-fact-in-two-forms.md), the whole cut went from .979 / .902 (`fc80200`) to
**.975 / .941** (`9be47a8`). At a million mentions these two changes are worth .0002. The price is .004 of
precision, in a corpus where it is still higher than at a million.

**What we broke.** Without their first word as a key, bare affiliation strings fell from .75 to .66; only
`bench/accuracy`'s variants showed it. A mention that has room now keeps that key, last.

**The hot name** is another matter. With 473,000 mentions of one name, precision is .979 and recall .747. Of the
.25 lost, .22 is pieces that would lose score by joining: the name is worth nothing, and a shared home or
employer alone does not pay the prior. We left that as it is.
