# The cost of a score

[The last section](#a-second-pass) has newer figures.

**The problem.** `coref resolve` took about as much CPU as a tuned Splink, and the aim is a tenth.
The same code is half of a day's inference on a cluster. A profile (async-profiler, a million
ordinary mentions, 147 CPU-seconds at `74c4460`) had no single culprit: gains 37 s, summarizing 13,
the compiler 12, adding 10, the fit 10, reading summaries 8, the collector 8, parsing and the survey 7,
keys 5, and the stages' own messages and tables 37.

Times are CPU-seconds on a 2.3 GHz Xeon VM that was shared with other work, unless they say
otherwise. One and the same run varied from 80 to 125 with the load, so most changes were judged by
their share of the profile.

**The outcome** is 68 CPU-seconds where it was 117, on an idle machine, against Splink's 137
([the comparison](strong-rivals.md#results-against-splink-5)). That is half of Splink's, and far from a tenth.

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

## A second pass

The profile of `fc80200` (async-profiler, the ordinary million), and the same after this pass.
The load on the machine differed, and by the second time the model [read more](one-fact-in-two-forms.md) of each mention.

| CPU-seconds | before | after | what changed |
| --- | --- | --- | --- |
| Gather | 15.2 | 10.1 | [placing before sampling](placing-before-sampling.md) |
| Score | 13.7 | 10.4 | no parts are tried where a merge loses 50 nats: that was 40% of the tries, for 10% of what they found |
| Dispatch: features and weights | 11.4 | 11.2 | |
| Probe, Offer, Place, Own | 13.3 | 9.7 | a key that one new entity alone looks by is passed over |
| Read, Admit, Survey | 11.3 | 5.2 | attributes go from JSON to rows as bytes; local rows lie in sorted arrays, not hash tables |
| the fit | 5.5 | 5.4 | |
| the compilers, the collector, fresh pages, starting and writing | 26.7 | 21.7 | |
| all | 97 | 74 | |

On an idle machine that is 57 CPU-seconds for 67, and 0.38 of Splink's ([the comparison](strong-rivals.md#results-against-splink-5)). We had set
out to halve it, and did not. The shares above flatter the gain: the second profile ran two threads and wrote no output.

**What did not pay.**

- *Twelve sets of JVM options*, three runs each, seven at a time on an idle 32-core EPYC VM, against 77 s: later
  compilation (85), no first tier (82), fewer optimizations (76), more inlining (80), a young generation of 24 or 96 MB
  with either collector (81 to 88), no AVX-512 (76). The compiler's time is spread over 1,500 methods, none above 4%.
- *Allocation is not the cost.* With a young generation of 6 MB, which stays in the cache, the stages took 15.4 s against 17.7,
  and the collector took that back many times over.
- *Touching sixteen messages ahead*, so that their cache misses overlap, saved 0.3 s of 74. Not committed.
- *Fewer offers.* Five candidates for eight saved a fifth of them, and cost .0006 to .0008 of F1. Dropping those that share one
  crowded key saved as many, and cost historical_50k .002.

**One factor, elsewhere.** `coref serve` had never been given the options for less inlining. Loading 100,000 mentions
and three days, its optimizing compiler took 86 CPU-seconds of 128; with them, 14 of 56.

**Why not a tenth.** That is 14 s. Compiling, fitting and starting take about that much at any size, and no stage
has more than a sixth of the whole. Only a program that is compiled ahead, with features read straight from bytes and no messages, could get
near it, and it would not be the code that the cluster runs.
