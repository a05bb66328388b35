# Offers that seldom gain

**The problem.** An *offer* is the copy of an entity that a round sends to a candidate, to be scored there. Offers were the largest part of a day's mail, and only 6% of them became their sender's best edge.
On a real node the stages from summarizing to sampling were 37 s of a day's 80, and we set out to halve their CPU.

**The outcome.** They take 0.84 of their CPU in a day, allocate 0.79 and send 0.81. **Half was not reached.** B-cubed F1 is .0002 to .0005 lower.

## The method

- **Counts and F1:** the search alone, with rows in memory and 16 shards. A base is loaded in eight epochs by name, and then come six days. *Ordinary* and *skewed* have 500,000 mentions (seeds 9303 and 9302). *Crowded* is 460,000 cut from 100 million by `bench/vast/Cut.java`.
  The public sets are resolved at once, and with 30% in ten days.
- **CPU:** days 4 to 8 on a stored million (seed 9301), on one thread with a worker's JVM options. Both builds ran at the same time, three times, on a 32-core AMD EPYC VM at a load of 30 to 60. Differences under 3% are noise.

## Where the offers went

We logged each offer of the ordinary corpus, with all that was known of the pair before it was read. *Edges* are the senders' best.

| in % | a day: offers | bytes | edges | the load: offers | bytes | edges |
| --- | --- | --- | --- | --- | --- | --- |
| the first round | 86 | 82 | 93 | 82 | 75 | 96 |
| from a lone mention | 66 | 38 | 88 | 58 | 33 | 74 |
| between two old entities of several mentions | 25 | 50 | 8 | 8 | 17 | 1 |
| with a mismatch of the signatures | 31 | 42 | 4 | 34 | 43 | 7 |
| that would lose over 50 nats | 30 | 52 | 0.3 | 33 | 53 | 0.3 |

So entities of several mentions send most of the bytes, and seldom gain. Boosted trees showed the ceiling: by votes, ranks and the three bytes of the signatures, 98% of the edges can be had for 39% of the cost.
With the names' words and the whole dates and identifiers it is 26%. That did not seem worth longer postings and a rebuild.

## What we built

**Doubt.** `EntitySignature.doubt` is a logistic regression's weights, rounded to bits. It was fitted to twelve such logs, of generated and public sets. Unlike a mismatch it has a direction, since an initial that only the smaller entity has is telling, and it counts agreement too.
A candidate's votes, times their share of the best one's, have to double for each bit. The best candidate is always scored if nothing speaks against it, and so is a very large one without a mismatch.

| ordinary | the load: offers | bytes | F1 | a day: offers | bytes | F1 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1.16 | 490 | .96665 | 2.10 | 1,001 | .96841 |
| lost: one threshold for all senders | 0.58 | 353 | −.0008 | 1.04 | 737 | −.0009 |
| lost: a lone mention is spared two bits | 0.77 | 382 | −.0003 | 1.59 | 830 | −.0003 |
| **it is spared four** | 0.89 | 397 | −.0001 | 1.73 | 848 | −.0002 |
| **and a lone mention that joins an entity in a round causes no further probes** | 0.87 | 391 | −.00015 | 1.68 | 826 | −.0002 |
| **and a day's mention goes to the owner by its votes less a tenth for each bit** | | | | 1.58 | 795 | −.0002 |

The bytes leave out reading and summarizing. The first row that lost cost `historical_50k` .0026, whose lone mentions are full of typos. The second cost the crowded corpus .0005.

| F1, against before | at once, or the load | after the days |
| --- | --- | --- |
| skewed | −.0002 | −.0004 |
| crowded | −.0003 | −.0004 |
| `historical_50k` | −.0004 | −.0005 |
| `ofac_sanctions` | −.0002 | +.0002 |
| `fec_committees` | +.0002 | +.0002 |
| `patstat_companies` | 0 | −.0004 |
| `febrl3` | 0 | 0 |
| `aminer_authors` | 0 | −.0022 in the order that we used throughout. In six further orders the two builds differ by .0009 at most, and the order alone moves F1 by .006 |

**Where days join or split old entities, F1 fell by .003 (ordinary), .002 (skewed) and .006 (text, seed 9317).**
`coref bench --quality` passes with ten days on the ordinary profile (seed 9311, before the last row), the skewed one (9313) and households (9314).
**On the text profile it fails, and did so before:** those slices are .026 and .029 below resolving from scratch (200,000 mentions, seeds 9315 and 9316), and were .027 and .030 below. The order of arrival causes it, and not the fit: under one model, seed 9317 has .789 after the days, .792 after a pass of the idle search, and .818 from scratch. We did not find which move is missing. [It was mended later](days-that-divide-an-entity.md).

## Changes that keep every result

| change | a day's mention |
| --- | --- |
| A task reads all rows of the blocking index into one `BlockingIndexRow`, and merges the updates in | −5 KB, and about −1.5 µs |
| `KeyNumbering` in place of two sorts and of the hash maps for votes and blocks; a split is scored by its smaller side | within the noise. The profile had 2.5% in those sorts and sums |
| An entity's units are read where they lie in its row; a move that several keys lead to is tried once; most names are spared the respelling of syllables | −2 KB; CPU within the noise |

## All together

| a day's mention | µs before | now | KB before | now |
| --- | --- | --- | --- | --- |
| summarize | 18.6 | 18.3 | 10.9 | 10.8 |
| look up and route | 10.6 | 10.4 | 10.4 | 8.8 |
| attach and first sampling | 31.4 | 27.6 | 23.5 | 21.2 |
| blocking | 11.5 | 9.7 | 11.5 | 7.6 |
| select candidates | 4.2 | 3.0 | 6.3 | 4.0 |
| score them | 23.7 | 16.1 | 18.4 | 12.0 |
| sample along edges | 6.8 | 5.1 | 5.0 | 3.6 |
| **these stages, in three runs** | 107, 107, 111 | **91, 88, 95** | 86 | **68** |
| all tasks | 153, 150, 156 | 134, 133, 138 | 127 | 108 |

This includes [the fewer expansions](queued-expansions.md#fewer-expansions). In the ordinary load, the search without summarizing took 23.6 µs for 29.1, in one run side by side.

**`resolve` gained little.** On that million, with four threads, it took 85 CPU-seconds for 90, in one run side by side. In one run of `bench/compare` it took 80 and Splink 131. That is 0.61, and the aim was a third.

## What did not pay

**No kind of key can go.** We left out each in turn. F1 is that after the days.

| without | the crowded load: bytes | its F1 | F1 of `historical_50k` |
| --- | --- | --- | --- |
| the surname, where that is rare | −5% | −.0003 | −.0030 |
| the month of birth with the surname | −3% | −.0005 | −.0006 |
| the date of birth | −4% | −.0006 | −.0033 |
| the heaviest value by itself | −9% | −.0021 | −.0010 |
| the fourth to sixth value | −12% | −.0027 | −.0009 |
| the seventh to tenth | −10% | −.0006 | 0 |
| values with the shortened name | −2% | −.0009 | 0 |
| the surname's beginning | −7% | −.0007 | −.0013 |
| values with the other word | −3% | 0 | −.0012 |
| rare words | 0 | 0 | −.0009 |
| the middle initial; a frequent surname | under 1% each | 0 | 0 |

| also tried | |
| --- | --- |
| Looking up only a mention's first seven keys | 30 bytes less, and −.004 where days join or split |
| One round after attaching | It sends more, since the probes only wait for the next day, and costs those slices .002 |
| No sampling after a merge without conflicts | −.0003, and no CPU that we could measure |
| No second look at an entity that has grown by half in a round | 3% of the bytes, for −.0014 on `ofac_sanctions` |
| A floor of 0 for pairs whose units will not be tried | `gainAbove` overlooks more, for −.00015. The CPU was the same |
| No strict mismatches in a base, now that there is doubt | 6% more bytes, for +.0001 |

## Why not half

In the profile of these stages no method has over 2.5%. A fifth is finding and patching rows. Comparing names is the largest item of the model, at 11%, and reading a mention's text is 7%.
A day's mention still allocates 108 KB, against an aim of 40, and the largest single site had 4.
