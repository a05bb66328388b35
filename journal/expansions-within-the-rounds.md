# Expansions within the rounds, and what else a day's search had gained in weight

**The problem.** Since a snapshot [is settled only without queued expansions](bugs/accuracy/settled-with-a-false-merge.md), a day took two epochs and 50 stages for 25, and its tasks [a quarter more CPU](cost-of-0.5.0.md).

**The method.** The search alone, with rows in memory, unless a figure says otherwise. That leaves out the seven stages of ids, index and segments. The machine had a load of 20 to 120 on 32 cores, so counts are exact and CPU times are good to a tenth.
*Heavy* is the 172 circles with the largest entities of 100 million mentions (seed 611): a million mentions, the largest entity with about 33,000, and six days of 25,000.

## One epoch

| option | |
| --- | --- |
| Expand after the last round, as small services did | Not built. Two or three stages more, and five more again, since it is the next round that finds the parts of a re-collapsed entity |
| Regroup in the scoring stage | Not built. Entities would change while edges to them are under way |
| **Send the mentions beside the scoring, and regroup in the round's own sampling** | The marks of one sampling have reached their mentions two stages later, so this needs no barrier |

An entity that is being expanded does not follow an edge in that round, so that no center is sent many expansions. Only the first two or three rounds carry any, or expansions could keep the rounds going.
A pass of over 10,000 mentions, and 100 for each shard, queues nothing, and takes along what smaller ones have queued. A feed's epochs queue as before.

| five days of 3%, 64 shards | epochs | stages | F1 |
| --- | --- | --- | --- |
| 600,000 ordinary (seed 501), before | 9 | 125 | .96819 |
| after | 5 | 81 | .96822 |
| 400,000 skewed (seed 502), before | 10 | 145 | .96527 |
| after | 5 | 82 | .96529 |

On four local nodes with 64 shards, three skewed days of 25,000 on 200,000 (seed 83311) took 18.9, 18.9 and 19.6 s at `c8126c1ce`, and 12.3, 12.8 and 13.6 s with this change, in turn. A day had 49 stages, and then 23.7.

**What it costs.** The day is published later by its largest expansion: 8,000 mentions took 0.2 s to regroup here, and about as long again to collapse. Days in a row no longer share one.
The probes that a day puts off wait for the next epoch again, where the epoch of the queue had taken them up. The ordinary corpus ended 109 nats lower, of 16 million.
**What the last round marks still takes two or three stages.** One of five days of 200,000 mentions had such a mark, so on a large cluster most days will.

## Strays

We logged why each expansion was marked. On the heavy corpus three quarters of the mentions, and every mark of a round, came from one rule: an entity with eight sub-entities has split. Mostly a few of its thousands had left, and the rest came together again.
Now over a 32nd has to leave. **That is a judgement and no bound:** one of those expansions had gained 91 nats.

| heavy, six days | mentions expanded | days with further stages | the last score, nats | F1 |
| --- | --- | --- | --- | --- |
| before | 57,015 | 3 | 66,076,316 | .99264 |
| after | 15,222 | 0 | 66,075,716 | .99262 |

## A larger cache of comparisons, again

A quarter of the heavy days' CPU compared names, since a change of an entity's top values has all of its values compared anew. [An earlier larger cache](the-heaviest-task.md) was removed for the memory that each thread kept. This one is held by a soft reference, and no score changes.

| heavy, side by side, once | sampling and scoring, CPU s | the slowest task of each stage, summed, s |
| --- | --- | --- |
| 256 slots | 9.2 | 1.31 |
| 16,384 | 7.7 | 1.01 |
| 65,536 | 7.8 | 1.01 |

It has 32,768. **Our first version gained little:** it asked the older value in the slot whether it was equal, which missed the processor's cache. Each slot now has a hash of its pair.

## Where the quarter had gone

Not into the search: on an ordinary corpus its stages took the same CPU as in 0.4.0, to within the noise. Reading and summarizing took a fifth more, and **nearly every day now amends the model,** since contacts are counted.

- A day of under 2,000 mentions a shard was then summarized twice: 8.8 of 75 s in tasks, on four local nodes where 0.4.0 had 62 and 5 for its expansions. A large pass that adds 1% now waits for the model, at the cost of one stage.
- A sampled mention's name was parsed twice for its watched values, and is now parsed once.
- The scan for the holders of amended values unpacked each row a byte at a time. For a shard of 750,000 mentions its median went from 88 to 40 ms.

## Contacts that grow in step

With 3 million mentions (seed 4177), 46 to 60 contacts passed their 64 mentions on each day of 90,000, and 4,900 to 6,400 old mentions were weighed again. That was about a tenth of the search's CPU, and on twelve real nodes routing took 2.0 s for 0.7. Most of those contacts only grew with the corpus.

Such a contact now waits for the next refit, as a name does, or until it has about doubled. In step means by at most a quarter in an epoch, and at most eight times the corpus's pace. Any faster epoch lists it at once, and so does nearly any growth in a feed's small epochs.

| 1.5 million (seed 4178), four days, side by side, once | values listed on each day | mentions weighed again | routing and revisions, CPU s | all stages | F1 |
| --- | --- | --- | --- | --- | --- |
| before | 16, 21, 11, 11 | 4,933 | 0.97 | 13.6 | .96627 |
| after | 4, 7, 2, 8 | 1,599 | 0.74 | 13.6 | .96627 |

**This is work put off, and a weaker rule:** an office that gains clients slowly weighs too much for up to twice as many mentions as before. **Each day still amended the model,** so the table of holders is still read whole. Here the gain is lost in the noise of the whole, and we have not timed it on real nodes. An index at the value's shard [would end that scan](holders-of-a-value.md).

## What did not pay

| | |
| --- | --- |
| An entity whose mentions were weighed again probes only by its new keys | 7% fewer offers and 0.1 s of a day's 7.5, for 170 nats a day. It is wrong where an identifier is dropped, so it would need a further kind of revision. Not committed |
| Leaving out the revisions whose summary is the same | Under 2% are |
| Fewer barriers | Each of the search's carries mail that the next stage needs. We found none to fuse |
| Fewer offers | 43% come from a lone mention with one shared key, but 2% of those gain, and they are a fifth of the scoring. [Trading those](offers-that-seldom-gain.md) was tried before |

**`resolve` still misses half of Splink's CPU.** In one run of `bench/compare` on a million (seed 5531, four threads, a busy machine) it took 73 CPU-seconds and Splink 113. That is 0.65, where 0.4.0 had 0.61.
Of its Java samples, summarizing has 29%, the first sampling 17%, the fit 12% and scoring 10%.
