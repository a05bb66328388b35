# Reading a mention once, and what is left of the model's cost

**The problem.** A day's mention cost about 220 µs of CPU in one process, and the aim was half. In a profile the query index's reading of text took 44 µs of 250, the model's reading 25, scoring 39, and decoding summaries 12.
Patterns ran on every key of every mention, and a mention's attributes were worked out six times. Nobody had noticed that the bytes allocated for a mention had grown from 151 KB to 190.

**The outcome.** The changes here take about a fifth off a day on the ordinary corpus, and far less on prose. Scores and stored rows are the same, but that the term index leaves out entries that it never needed. Half was not reached, and neither was the aim of 40 KB allocated: it is 140.

## How it was measured

The machine (AMD EPYC, 32 cores) was shared, with a load of 50 to 90, so only ratios count. Each figure is one run.

- **A day:** `EpochBuilder` runs days 3 to 7 on one thread, with a worker's JVM options, on a million mentions in four shards (`generate --seed 5102`; half a million for `text` and `skewed`). Variants run at the same time, in step, and change cores every 300 ms. The CPU is without the compiler and the collector. Differences under 2% are noise.
- **Reading alone:** each variant has a class loader in one JVM, and they take turns over one day's mentions. The median of 16 turns.
- **Equality:** terms, names and packed summaries of 220,000 mentions were compared with those of the code before: six public sets, generated records and prose, and 100,000 mentions of random punctuation, dates, phone numbers and addresses. None differed.

## The roofline

Kernels that touch the same bytes and know none of the model's rules need 2.7 µs to read a mention for the model and the index, and 3.7 to decode and score its candidates. Reading now takes 25 µs, and decoding and scoring 34. So both are nine times their roofline.

## Each change by itself

| change | reading for the model; the index; common values (µs) | a day |
| --- | --- | --- |
| before | 18.3; 26.5; 7.2 | 217.5 µs, 190 KB |
| 1. A guard before each dear pattern, and a second, quick reader for plain ASCII values | 16.1; 10.7; 6.5 | −12.7%, −22 KB |
| 2. `MentionReading` and `AttributeKey`, and phone numbers without patterns. The second reader is removed | −21%; −15%; −23% | about −5 µs, by the figures on the left |
| 3. `WordPairCache`; values looked up by their bytes; a smaller `SingleValuedFactor`; one look-up for each word of a name's keys | | −1.7%, −5.4 KB |
| 4. An offered attribute names its term | +0.4 µs for the index, in the profile | within the noise. In the profile 3.1 µs became 1.2. 2 bytes more are sent |
| 5. Fewer look-ups for the words of names, and fewer patterns for dates and contexts | With 3 and 4: −2%; −3%; −3%. On prose −11%; −15%; −19% | −3%, −1.2 KB; more than the figures on the left explain |
| 6. Terms go only to the lists that index them | | **−108 bytes sent**, 8% of all. In the profile −1.5 µs in the receiving stage |
| 7. A cache of 256 comparisons by identity, for 2,048 by content | | −1.7% of the search alone, which is near the noise |
| 8. Nicknames looked up late; the binary searches of a bag's tokens in step | | within the noise |
| 3 to 8 together | | **−5.6%** (ordinary), −2.0% (text), −1.8% (skewed) |
| after | 13.2; 9.1; 4.3 | |

With all else that changed meanwhile, among it attaching without offers, and against the last commit before 1:

| | ordinary | text | skewed |
| --- | --- | --- | --- |
| CPU of a day | 0.76 | 0.94 | 0.80 |
| CPU of a load in six epochs, with its fits and the compiler | 0.82 | 0.95 | 0.84 |
| bytes sent for a day's mention | 0.72 | | |

`resolve` has no query index, and gained little. On an idle machine, with eight threads on a million mentions, it took 122, 105 and 112 CPU-seconds where `1622d81b` took 126, 106 and 115 in the same turns. The aim was a third of Splink's 132.

### One reading

`AttributeKey` holds all that a key decides, in one cache where there were five. `MentionReading` takes a mention apart, and the features, the choice of the source, the common values, the terms, the aliases and the previews all start from it.
Change 1 had added `PlainValues`, which had to give the terms that `AttributeValue` gives. With the keys' meanings at hand, and lists for its hash sets, `AttributeValue` is quicker than the two were together.

A mention is still taken apart in two stages, and in a third if it is among the quarter that is checked for common values. By the profile, 5 µs of the index's reading repeat the model's: decoding the mention, its organization and phone, and the markers in its name.
Carrying the index's part from one stage to the other would cost about 2 µs, and 300 bytes of a pass's memory for each mention. That was estimated and not built.
`ParsedName` and `NameWords` also stay two, on the same words and lists, since a search keeps the titles and legal forms that the model drops. They need not agree.

### Terms only for long lists

An entity sent its new terms to the list of each of its names, 2.5 messages a mention, and nearly every list dropped them: only one of over 128 entities has a `TermIndex`. The sender was thought unable to know.
But [the size index](results-by-size.md) already tells a home which long lists have the entity. So new terms go to those alone. When the home hears that the entity has joined a long list, it sends all its terms, which arrive in the stage that stores the sizes. That adds no exchange and no row.
Those who were on a list before it grew long are candidates in every search, so the receiver drops their terms. In a corpus of billions more lists are long, and the gain will be smaller.

## What did not pay, and wrong guesses

| | |
| --- | --- |
| Names stored with their words' hashes, letters and sound | Not built. Working those out takes about 2 µs of a day's mention, and the bytes would be stored and sent with every name. The dear part was comparing words that differ, which the cache of pairs now spares in about 60% of the cases |
| A sum's score stored | Not built. Adding up the score takes 0.3 µs and the bag's sums 1.1. A score also depends on the tuning, which may change while summaries stay |
| Interning dates and identifiers as well as names | Reading values rose from 2.3 µs to 3.5. They seldom come again, and displace the names |
| A cache of word pairs with 1,024, 4,096, 16,384 or 65,536 entries | It finds 52, 57, 64 and 73% of the pairs. It has 8,192 |
| For `resolve`: no loop optimizations, four times the thresholds of the optimizing compiler, or no uncommon traps | Each within the noise of 8%, on an idle machine. The compiler takes a fifth of that run |
| "Names are compared very often" | A day's mention led to only 13 comparisons of names and 25 of words. Each comparison took a microsecond. The likely reason is that its code and tables have left the processor's caches by the next one; the machine has no counters to show it |

## What stands in the way now

The profile of a day's mention is flat (ordinary, µs, with the profiler's own cost):

| | |
| --- | --- |
| finding rows | 32 |
| scoring | 26 |
| the model's reading | 15 |
| writing and merging segments | 14 |
| the query index's own logic | 11 |
| the query index's reading | 10 |
| mail | 9 |
| decoding summaries | 8 |
| deriving keys | 6 |
| making patches | 6 |
| all else | 38 |

Within the model no method has more than 3 µs. Allocation is as flat: the largest single site had 6 KB of 156. Further gains have to come from reading fewer rows and scoring fewer pairs, or from fewer rules.

`WorkCountsTest` keeps these from growing unnoticed. It runs without the optimizing compiler, and two runs then differed by 0.005% in the bytes allocated, and not at all in the other counts.
