# The cost of a score

**The problem.** `coref resolve` took about as much CPU as a tuned Splink, and the aim is a tenth.
The same code is half of a day's inference on a cluster. A profile (async-profiler, a million
ordinary mentions, 147 CPU-seconds at `74c4460`) had no single culprit: gains 37 s, summarizing 13,
the compiler 12, adding 10, the fit 10, reading summaries 8, the collector 8, parsing and the survey 7,
keys 5, and the stages' own messages and tables 37.

Times are CPU-seconds on a 2.3 GHz Xeon VM that was shared with other work, unless they say
otherwise. One and the same run varied from 80 to 125 with the load, so most changes were judged by
their share of the profile.

**The outcome** is 68 CPU-seconds where it was 117, on an idle machine, against Splink's 137
([the comparison](../docs/comparison.md)). That is half of Splink's, and far from a tenth.

## What we changed

| change | why it paid |
| --- | --- |
| A slot is one value and a count, until mentions disagree; then three arrays. `Recount` scores a change in a thread's own scratch rows | It was a dozen objects, and asking for a gain made the change and took it back |
| A value stays packed until it is compared. A thread remembers its last names and comparisons (`Memo`) | Most values are only counted and written again. An entity's mentions repeat one name, whose keys are now worked out once |
| `gainAbove` judges a pair by its circumstances and its commonest values, the name last | 72% of pairs stop there |
| Words are hashed where they lie. Plain JSON lines take a short cut; attributes are one array | Summarizing went from 13 s to about 6 |
| An entity's parts refer to the values of its sum | Rows went from 128 to 87 bytes a mention, with the sum now stored from three mentions on |

**`gainAbove` is not a bound.** We looked for an exact one first. A merge can explain a slot's values
anew, so the only simple bound assumes that every difference goes away, and that cannot reject a
relative, the commonest loser. So it is a judgement, used only to choose what to try: scores stay
exact. We counted what it overlooks by computing both (first version, which was a little bolder):

| | pairs | stopped early | gains | gains overlooked |
| --- | --- | --- | --- | --- |
| ordinary, 100,000 | 1,589,000 | 1,147,000 | 387,000 | 679 |
| historical_50k | 1,208,000 | 760,000 | 332,000 | 815 |
| aminer_authors | 746,000 | 581,000 | 163,000 | 0 |
| patstat_companies | 158,000 | 95,000 | 55,000 | 168 |

## Three bags

Looking one summary's tokens up in another's happens 20 times a mention, for 19 tokens each.

| | CPU-seconds in that loop, of all |
| --- | --- |
| an index by open addressing, built at the first look (`67a6255`) | 9.9 of 99 |
| tokens in order, as they are stored; a binary search for each (`61e64a6`) | 12.6 of 90 |
| **the same, all searches first and the arithmetic after** (`97249a1`) | 8.4 of 79 |

We expected the second to win, since it builds nothing and writes without sorting. It lost: each
hit or miss is a mispredicted branch, so the searches ran one after another, 46 cycles each. In a
loop of their own they overlap. The three ran under different loads.

## The JVM

With the default heap of a large machine, the young generation grew to 7 GB, and the kernel spent 15
to 25 s clearing those pages: in this VM a fresh gigabyte costs two seconds. We had missed it, having
always measured with `-Xmx2g`. A lower `GCTimeRatio` did not stop the growth, and a fixed limit would
starve a small heap, so it now grows by 1% a collection. Huge pages save about 3 s. With 23 threads the
collector took twice as long as with two. A million mentions now fit in 1,100 MB, and not in 900.

## What did not pay

Each on the ordinary million, on an idle 8-core VM, against 80 CPU-seconds.

- **Fewer proposals.** Dropping candidates with under 40% of the best one's votes saved 3 s, and at
  50% cost aminer_authors .003. Trying to part only entities with dissent saved 3 s for .0006 of F1.
- **The JVM's options.** Later compilation, no uncommon traps, fewer loop optimizations, conditional
  card marks, another prefetch, and a small young generation all stayed within 2 s: what the compiler
  saves, its code loses. Without C2 it is a
  quarter slower. With the default inlining, C2 alone takes 55 s.
- **Dropping light tokens** (under 0.6 nats) saved 4 s, and cost aminer_authors .002.

## What is left

Of about 80 s on the 8-core VM: the first sampling by name 16, scoring offers 13, the compiler 11 to 16,
summarizing and dispatching 8, the fit 5, the key index 5, the collector with its fresh pages 5, the
later sampling 4, reading 3. No method has more than 5%. A run allocates 41 GB, and even look-ups in
small tables miss the cache. A tenth of Splink's would be 14 s, which the compiler and the fit alone
exceed. It would take a corpus of many millions to spread those, and stages that pass no bytes within
one process, which would give up running the same code as a cluster.
