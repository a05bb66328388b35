# A load does not replace a stranger

## The problem

[A sample of 2,000 rows](sources-and-loads.md) was all that kept a table from replacing other people. Independent tests replaced 9,000 of 10,000, 450 of 1,000 and 5 of 5 people, each with exit code 0.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| refuse a table for one stranger in the sample | most rows are not sampled, and one doubtful correction would stop all others |
| look up every row before sending | it cannot see a table that is sent at the same time |
| score the two bodies with the fitted model | a first load has no model, and a restore would judge a replayed row by another model than the first time |
| **compare the two bodies in the epoch, by fixed weights** (`PartyComparison`) | chosen |

The row that is stored stays, and the stranger is listed as a conflict, whichever load began later. So between two strangers the order of arrival decides.
Letting the earlier load win would displace rows whose `--wait` had already succeeded.

One bit in the body's flags says that a row is *guarded*. `--shared-ids` leaves it off, and so does every log of an earlier release, which therefore replays as before. Earlier releases ignore the bit.

## What it gets wrong

The labelled sets have no corrections, so these were made from their entities. Each mention was paired with the one before it of the same entity.
*One field* takes the name, or one attribute, from the second into the first. *Whole row* replaces the first by the second, which is far more than a correction usually changes.
Strangers are a random mention of another entity, or the next one in the order of names.

| set | one field: held back | whole row: held back | random strangers that pass | neighbours that pass |
| --- | --- | --- | --- | --- |
| aminer_authors | 0.00% of 18,067 | 0.0% of 5,951 | 1.66% of 7,464 | 98% |
| febrl3 | 0.00% of 6,943 | 1.8% of 2,995 | 0.00% of 4,990 | 0% |
| fec_committees | 0.01% of 59,115 | 7.7% of 22,908 | 0.04% of 50,932 | 14% |
| historical_50k | 2.73% of 107,405 | 19.1% of 43,440 | 0.20% of 50,494 | 15% |
| ofac_sanctions | 11.39% of 17,619 | 29.0% of 11,723 | 0.03% of 20,008 | 8% |
| patstat_companies | 2.99% of 7,550 | 12.8% of 2,276 | 0.28% of 2,127 | 5% |

What is held back is listed and reported, and `--shared-ids` lets it in. The examples that were looked at were mostly aliases with no word in common ("SEPAH" for "Islamic Revolutionary Guards Corps"), and other given names with little else in the row.
The strangers that pass are namesakes, as nearly all neighbours in `aminer_authors` are, and rows that share a first word and have no attribute in common. From two rows alone, those look like a move or a marriage.

The weights are not fitted. They were changed after a look at these sets, and after [an independent test](bugs/tables/strangers-pass-by-what-all-rows-share.md), so the figures are not those of unseen data. At first an equal date of birth weighed 3 and an equal year 1, which held back 4.0% of the single fields of `historical_50k`.
And any shared value with six digits counted as an identifier, so equal coordinates let 0.9% of the random strangers of `patstat_companies` pass.

After the fixes for [colleagues](bugs/tables/colleagues-replace-each-other.md), [Chinese names](bugs/tables/chinese-strangers-pass-for-typos.md) and [plain corrections](bugs/tables/plain-corrections-are-held-back.md), the same measurement gave this. It also counts pairs of equal rows, with which the 19.1% above is 18.3%.

| set | one field: held back | whole row: held back | random strangers that pass | neighbours that pass |
| --- | --- | --- | --- | --- |
| aminer_authors | 0.00% of 18,067 | 0.0% of 5,982 | 1.17% of 7,464 | 98% |
| febrl3 | 0.00% of 6,943 | 1.8% of 2,995 | 0.00% of 4,990 | 0% |
| fec_committees | 0.01% of 59,115 | 7.7% of 22,908 | 0.04% of 50,932 | 14% |
| historical_50k | 2.78% of 107,405 | 18.5% of 45,355 | 0.20% of 50,494 | 15% |
| ofac_sanctions | 11.48% of 17,619 | 29.1% of 11,723 | 0.03% of 20,008 | 8% |
| patstat_companies | 2.99% of 7,550 | 12.7% of 2,277 | 0.28% of 2,127 | 5% |

Before the fix for [near names](bugs/tables/strangers-with-near-names.md), with other random strangers:

| set | one field: held back | whole row: held back | random strangers that pass | neighbours that pass |
| --- | --- | --- | --- | --- |
| aminer_authors | 0.00% of 18,067 | 0.00% of 5,982 | 1.14% of 7,464 | 97.59% of 4,396 |
| febrl3 | 0.00% of 6,943 | 1.90% of 2,995 | 0.00% of 4,990 | 0.33% of 3,006 |
| fec_committees | 0.01% of 59,115 | 7.69% of 22,908 | 0.04% of 50,932 | 14.39% of 30,565 |
| historical_50k | 2.78% of 107,405 | 18.47% of 45,355 | 0.20% of 50,494 | 14.58% of 23,048 |
| ofac_sanctions | 11.48% of 17,619 | 29.11% of 11,723 | 0.03% of 20,008 | 8.38% of 14,594 |
| patstat_companies | 2.99% of 7,550 | 12.82% of 2,277 | 0.28% of 2,127 | 4.95% of 202 |

And after it:

| set | one field: held back | whole row: held back | random strangers that pass | neighbours that pass |
| --- | --- | --- | --- | --- |
| aminer_authors | 0.00% of 18,067 | 0.00% of 5,982 | 1.14% of 7,464 | 97.59% of 4,396 |
| febrl3 | 0.00% of 6,943 | 2.17% of 2,995 | 0.00% of 4,990 | 0.23% of 3,006 |
| fec_committees | 0.01% of 59,115 | 7.70% of 22,908 | 0.03% of 50,932 | 14.37% of 30,565 |
| historical_50k | 2.98% of 107,405 | 20.09% of 45,355 | 0.17% of 50,494 | 14.23% of 23,048 |
| ofac_sanctions | 12.27% of 17,619 | 31.09% of 11,723 | 0.02% of 20,008 | 7.65% of 14,594 |
| patstat_companies | 3.18% of 7,550 | 12.82% of 2,277 | 0.28% of 2,127 | 4.95% of 202 |

In a sample of the newly held rows, most of `historical_50k` change a given name, as "joan" for "john" does, and most of `ofac_sanctions` are aliases in which several words differ.

## Rules in place of the sum

A third independent test [broke the sum of weights](bugs/tables/strangers-pass-by-a-sum.md) in three ways: any agreement could pay for any contradiction. `PartyComparison` is now a table of what each change of a name needs, which is that of the manual. A doubtful row is held back, since a conflict loses nothing.

| set | one field: held back | whole row: held back | random strangers that pass | neighbours that pass |
| --- | --- | --- | --- | --- |
| aminer_authors | 0.00% of 18,067 | 0.00% of 5,982 | 1.14% of 7,464 | 97.59% of 4,396 |
| febrl3 | 0.00% of 6,943 | 3.61% of 2,995 | 0.00% of 4,990 | 0.00% of 3,006 |
| fec_committees | 0.01% of 59,115 | 9.25% of 22,908 | 0.03% of 50,932 | 12.75% of 30,565 |
| historical_50k | 3.00% of 107,405 | 20.84% of 45,355 | 0.15% of 50,494 | 14.02% of 23,048 |
| ofac_sanctions | 12.57% of 17,619 | 31.80% of 11,723 | 0.02% of 20,008 | 6.95% of 14,594 |
| patstat_companies | 3.18% of 7,550 | 12.82% of 2,277 | 0.28% of 2,127 | 4.95% of 202 |

At first a whole new name needed the address itself beside the date of birth, and not only the postcode. That held back 4.47% of the single fields of `historical_50k`.

## Differences are counted first

The table of rules failed a fourth independent test as the sum had. It returned early on an equal identifier, date of birth or contact, whatever else differed.

Now the differences are counted before any agreement is looked at. *Contradictions* are differences in what stays with a party: the name, the date of birth or founding, the gender, and each kind of identifier. One equal value excuses at most one of them. *Changes* are a move, a new phone or email, and other values. The best single support allows a fixed number of them; supports do not add up, except for a company's own contacts.

A move is no contradiction. If it were, a bride who moves, or a renamed company with its number at a new address, would be held back.

`PartyComparisonPropertiesTest` checks on seeded rows that changing a further field never turns a conflict into a correction, that one equal value never excuses two contradictions or an otherwise different row, and that the order of the rows does not matter. The earlier rules passed the first and the last, and failed the others.

| set | one field: held back | whole row: held back | random strangers that pass | neighbours that pass |
| --- | --- | --- | --- | --- |
| aminer_authors | 0.00% of 18,067 | 0.00% of 5,982 | 1.14% of 7,464 | 97.57% of 4,396 |
| febrl3 | 0.00% of 6,943 | 7.48% of 2,995 | 0.00% of 4,990 | 0.00% of 3,006 |
| fec_committees | 0.01% of 59,115 | 11.32% of 22,908 | 0.01% of 50,932 | 11.86% of 30,565 |
| historical_50k | 3.01% of 107,405 | 25.64% of 45,355 | 0.14% of 50,494 | 13.00% of 23,048 |
| ofac_sanctions | 12.62% of 17,619 | 32.87% of 11,723 | 0.02% of 20,008 | 6.76% of 14,594 |
| patstat_companies | 3.18% of 7,550 | 12.82% of 2,277 | 0.28% of 2,127 | 4.95% of 202 |

The same run gave the previous table again for the earlier rules. Single fields cost at most 0.05 points more, and whole rows up to 4.8. The sets have few relatives and groups of companies, so they show the cost better than the gain.

## A generation, and respelled values

[The last change](bugs/tables/junior-replaces-his-namesake.md) left the rules as they are, and changed how three values are compared. The same run gave the previous table again for the code before it. After it, only one row differs:

| set | one field: held back | whole row: held back | random strangers that pass | neighbours that pass |
| --- | --- | --- | --- | --- |
| historical_50k | 3.01% of 107,405 | 25.74% of 45,355 | 0.14% of 50,494 | 12.98% of 23,048 |

So 46 more whole rows are held back, and 4 fewer strangers pass. While names of one word counted too, it was 85 and 35. No figure of the sets of companies moved, so only the tests show what the respelled values gain.
