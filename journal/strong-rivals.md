# Making the rivals strong

All figures are B-cubed F1 on the ordinary profile at 100,000 mentions, seed 1, on a busy 32-core Xeon VM
at 2.3 GHz. `bench/compare` repeats the last row of the table; the others were edits of
`bench/rivals/splink_settings.py` that were not kept. [The results](../docs/comparison.md).

## Splink

A win over a badly configured rival says nothing, so we tuned Splink until changes stopped helping.

| configuration | people | companies |
| --- | --- | --- |
| one comparison for each field | .827 | .886 |
| address, employer, phone and associates in one comparison; never two of one filing; disagreement set by hand | .939 | .927 |
| the same, with blocks of 200 instead of 50 | .938 | .930 |
| the same, with "same brand, other name" ten times more likely for one company | | .905 |
| the same, ten times less likely (kept) | .939 | .937 |

The first row's false pairs were relatives. A shared address, employer and associate each added about 9
bits, and a different given name took away 4. Six other changes to single weights moved F1 by 0.004 or less.

The first version took 436 CPU-seconds and 13 GiB, mostly for edit distances on the 20 million random
pairs that estimate u. With 5 million pairs, and Jaro's similarity as a filter, it takes 40.

**A wrong expectation.** Our early trial had Splink at 1,274 CPU-seconds for a million mentions, and our
aim of a tenth of its CPU was set against that. This configuration takes 161 on this corpus, cleaning
included. We did not rerun the early trial to find out why; here no block is larger than about 50. The
aim is eight times harder than we thought, and we compare against the cheaper Splink.

## Rules

We expected Splink to be the one to beat. The rule matcher reached .952 at its first run and was not
tuned further. Its vetoes are between whole entities, so "J. Smith" cannot chain John to Jane once their
birth dates are known, as it does when pairs are clustered by threshold. That is the argument for scoring
entities, made by a rival.

It loses almost nothing on the text profile (.950), because the facts there have shapes that regular
expressions find. The patterns leave out the generator's sentences, but they do know its formats, and
real prose would be harder.
