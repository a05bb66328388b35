# Screening: finding aliases without a new table

## The problem

Of 1,000 held-out aliases of `ofac_sanctions`, reconciliation by name alone had 689 in the top five, and no candidate for 242. A search lets only one of two names have words left over.
Most aliases have some on both sides, or share only one rare word.

## Method

For each seed, 1,000 listings with several names each lose one at random, and `coref serve` resolves the other 19,016 mentions. A held-out name counts as found if one of its first five entities has a mention of its listing.
We looked at the misses of seeds 1 and 2. Seeds 3 to 5 were run once, at the end.

| each row adds to the one above | seed 1 | seed 2 |
| --- | --- | --- |
| for comparison: cosine of trigrams against every name, with the true entities | 806 | |
| the 12 nearest names under each of the four rarest words and the whole name's sound, ranked by the share of IDF that both names cover | 845 | 843 |
| the sounds of the name without one word, and a floor of 30 instead of 35 | 852 | 846 |
| words run together, the sound of the acronym, and blends such as Banagricola | 855 | 852 |
| the sounds of two words of a long name | 856 | 854 |

Seeds 3, 4 and 5 gave 859, 839 and 859, so the aim of 850 holds on average and not on every draw. If the listing has to be the commonest in its entity, the five seeds give 821 to 840.
With the rows' attributes they give 911 to 928.

Ranking is not what is left: the top 20 had only 7 to 10 more than the top five. Most misses share nothing with any stored name, as translations and assumed names do.

## What was left out

- **An index of trigrams** would ask a shard for each trigram of a name, and its lists grow with the corpus. It also did worse.
- **Filing each company under its acronym** would let `DIO` find Defense Industries Organization. About five misses in 1,000 are of that kind. Every day would pay for the rows, and the disk's allowance was spent.
- **Ranking by the model alone** orders unlike names by noise. So confidence is cut to hundredths, and the name's score orders the many that get 0.

## Confidence and speed

Confidence is reconciliation's probability, from `MatchProbability`. By name alone, on seeds 1 and 2, 713 of 723 matches from 0.9 up were right, 343 of 380 from 0.5, 383 of 958 from 0.01, and 557 of 6,205 at 0.
Every row had a true entity there, so this says nothing of strangers.

Against 850,000 generated mentions with a hot name, on three busy cores, 5,000 names took 9.8 s from Python at first, then 7.0 s, and 8.2 s by the command. With attributes they took 8.9 s.
That is about 3 ms of CPU a row: a quarter each for the shards, for comparing names, and for the model.

## Sound alone is not enough for a search

The model's folding makes all vowels one, joins voiced and unvoiced consonants, and allows a typo on top. A search that used it listed Jozidibe for Vuzitopu.
The model weighs other facts too, but a search has only the name. `RomanizedWord` now also asks that about three letters in four agree, once digraphs and doubled letters are written in one way.
