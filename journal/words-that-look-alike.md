# Words that look alike

## The problem

We made 319 pairs of names and values, each at one address with two filings a side. They were planted in a generated register of 20,000 mentions, and in files of 48 rows.
The pairs are model-labelled. Of those that should stay apart, 56 pairs of persons and 29 of companies were merged in some run.
Most differed by a letter or two: Paul and Paula, Rajesh and Ramesh, Midco and Bidco, Austria and Australia. The fit learns that two given names are distinct only if several entities bear each, and learns nothing of the kind for companies.

## The options

- **Take two repeated spellings for two entities.** Not built: registers copy a typo from filing to filing, and a list with one row for each person would gain nothing.
- **List usual given names and contrasting words, for every source.** With a rule that makes a woman's name of a man's. B-cubed F1 fell from .966 to .951 on historical_unknown and from .904 to .891 on two_historical.
  Their noise replaces George by Georgina, and the fit then also took the source for one with more relatives.
- **Use the given names only where the fit has found relatives.** Chosen (`DistinctWords`). Those two sets have .967 and .903.
- **Also leave listed pairs out of the fit's count of misspellings.** historical_unknown fell to .961, so it was dropped.

With the lists, and a few more titles and genders, 10 pairs of persons and 4 of companies were still merged. The lists were written after these pairs had failed, so that is no held-out figure.

## What is left

Names that are not listed, twins with similar names and two filings each, codes of three letters such as "Fund ABC" and "Fund ABD", and two people who differ only in a second family name.
We took "KY", "SE" and other legal forms of two letters out again, since they also end addresses.

## A wrong guess

patstat_names had .859 at `66293c16` and .844 after the new reading of names, and we looked for a rule to blame. Over eleven more seeds the old build had .843 to .860, and the new one .825 to .859.
The low runs cut one company of 400 mentions in two. Both models prefer that cut to what the old build had found, since two parts have twice as many leaders for their typos. It is not mended.
aminer_affiliations is as unsteady: .702 to .719 over three seeds of the old build, and .697 to .742 with the lists.
