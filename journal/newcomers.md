# What a day's mention costs the search

*Overtaken in part by [attaching first](attach-first.md), which replaced "look first" and the three rounds.*

Hardware: a 32-core Xeon VM at 2.3 GHz, shared with other work. Times are the stages' own CPU with
rows in memory, good to about a fifth; counts are exact. The corpora are `coref generate` with
`--mentions 2000000 --seed 501`, `--mentions 500000 --seed 502`, and `--mentions 600000 --seed 503
--profile text`, each resolved and then given ten days. The figures are from an uncommitted draft of
`bench/search/run CORPUS`, which prints the same but for the bytes and the counts by round.

## The problem

A day's mention cost 287 µs, and one of the base 114. Three quarters of a day's mentions just join an
old entity, so we had expected it to be the other way round. Counting showed why. Each went the whole
way of a new entity: it was written into seven or eight rows of the key index, taken out of them again
one round later, and its host was unpacked and indexed for a sampler that then made one move.

## What we changed

- **Look first.** A new entity asks the index for candidates, and is listed only if it outlives the first round.
- **Join without unpacking** (`Joining`). If the newcomers raise the host's score, contradict nothing, and
  do not take its size past a power of two, only its sum is read. The index is told "holds this key",
  which is true whether or not it was before. The price: a full block's count of holders is now a little low.
  Parts have since come to be written against their entity's sum, so storing the row unpacks them after all; that is 3% of a day's search, so we left it.
- **Ask once.** A mention was scored against a neighbour in one round, and its host against the same
  neighbour in the next, for the key that the mention had brought. Now the first round reports near misses,
  and only those are looked at again.
- **Parts change sides only with some hope.** Trying that cost two thirds of all scoring. Of 146,000 tries
  where one key was shared, 421 succeeded; of 19,000 with five or more, 955.
- Messages are sorted as bytes and decoded in their turn, and an id takes five bytes in them.
  A sort of our own (`KeyedPlaces`, `1d3ec89`) has since replaced the library's, which with the grouping was about 4% of a day's profile. The two were never timed against each other.

| for each mention of a day, on 2 million | before (`c975613`) | after (`da4168f`) |
| --- | --- | --- |
| rows of the index written | 12.2 | 4.1 |
| rows of the index read | 12.9 | 10.4 |
| bytes of postings and pairs | 915 | 412 |
| offers in the second round | 1.25 | 0.84 |

On 500,000, with the same model code, a day went from 237 to 162 µs. F1 after ten days was .9588 and
.9587; on the text profile .9551 and .9550.

## What lost

| on 500,000, ten days | µs | F1 of the days | F1 where days join or split |
| --- | --- | --- | --- |
| **as chosen** | 162-171 | .9597 | .8301 |
| no second look for a host that grew by half | 156 | .9582 | .8285 |
| and fewer weak candidates | 144 | .9572 | .8277 |
| two rounds in place of three (15 stages a day, not 19) | 163 | .9596 | .8271 |
| seal from 13 parts on (a tenth fewer bytes) | 159 | .9597 | .8296 |
| seal from 8 on (a fifth fewer) | 153 | .9595 | .8262 |

These were changed constants, never committed. A day may fall 0.005 below resolving from scratch, and 0.02
where it joins or splits. We did not spend that margin for a tenth of the time.

Later we tried offering nothing to a candidate whose shared keys are all shared by one with twice its votes (`7dc58a2`). It brings
no evidence that the two old entities have not seen. On a million that cut a day's offers from 4.5 to 3.6 and its time by a tenth, for .001 of F1: the same bargain, and we declined it again.

Our wrong guess was that the second round only repeats the first. In a crowded block a probe draws a
few holders at random, so each further look finds some that the last one missed.

## What the search still misses

We took every true entity that came out in pieces, and asked whether the model would have merged them.
On 2 million, recall loses .038 to the model and .015 to the search: .003 where the pieces share no key,
.006 where they share one that at most 24 entities hold, and .006 in fuller blocks. Sixteen candidates
in place of eight, with fewer dropped as weak, gave .0015 of F1 for a fifth more time. We left it.

Loading the same corpus in ten epochs, with the same model, ends .0017 below one epoch on 500,000, and in
eight epochs .0034 below on 2 million. Sampling every super-entity thoroughly won back .0004.
