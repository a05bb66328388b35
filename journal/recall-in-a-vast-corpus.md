# Recall in a vast corpus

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
