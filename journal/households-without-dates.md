# Households without birth dates

## The problem

In a list of names and addresses, a husband and a wife became one person: 500 of 500 couples at `66293c16`.
The fit asks whether two given names at one home are two people or noise. It answered from birth dates and identifiers alone, since
relatives differ in those and noise does not. With neither, it assumed that a quarter were relatives. The first search then merged the couples,
and the next estimate took their names for common errors. No set of ours showed it, because all generated people had dates. The profile `households` now does.

## What names alone can tell

These are pairs of mentions with one surname and a rare value in common. The lists were made for this trial.

| source | truth | misspelled | in conflict | both names repeated, as a share of what relatives would give |
| --- | --- | --- | --- | --- |
| febrl3 | noise | 351 | 236 | .02 |
| historical_50k | noise | 833 | 986 | .53 |
| ofac_sanctions | aliases | 308 | 253 | too few to tell |
| generated_ordinary | relatives | 213 | 1,925 | 1.38 |
| a clean list, half of it couples | relatives | 12 | 732 | .77 |
| a list with 5% typos and 8% couples | relatives | 215 | 456 | .95 |

A source that replaces given names also misspells them, about as often. And it does not repeat the replacement, while a spouse repeats
their name as often as anyone. `GivenNameConflicts` takes conflicts for relatives unless both signs say noise. That is the prior, and dates and identifiers
still overrule it, which keeps febrl3 at 1.000.

## What each change gained

B-cubed, one run each, on whole sets. `historical_unknown` and `two_historical` are variants whose dates the model cannot read.

| step | gain | cost |
| --- | --- | --- |
| the share of relatives from names | `households`: precision .769 to .982 | `historical_unknown`: F1 .969 to .921. `generated_news`: .869 to .861 |
| repeats count only above half of what relatives would give, since historical_50k copies its errors | `historical_unknown` back to .967 | |
| a source of long texts keeps the old quarter, since a shared word is no home | `generated_news` back to .869 | couples who are known only by long texts gain nothing |
| no nickname is learned from a shared home, or from a date if both names are repeated | twins: 12 of 12 pairs merged, then none | `two_historical`: .905 to .885 |
| that rule holds only in a source that has relatives | `two_historical` back to .904 | |
| without dates, a lookalike such as Paula for Paul costs what a relative shares | 40,000 clean homes: precision .993 to .996 | about .004 on `historical_unknown`, until this too was limited to sources with relatives |
| two generations, such as Jr and Sr, cost a whole name and a home | in a register of 300,000, 4 of 4 pairs merged, then none | none seen |

Filho, Neto and their like are generations after two other words, and family names otherwise. "Ahmed bin Khalid" and "Khalid bin Ahmed" differ as relatives do.
These two have tests, and no set of ours has enough of them to measure.

## Wrong guesses

- We thought that twins were merged because a date and a home outweighed their names. They did not: four pairs of an Oliver and a Harry
  had taught the fit that one is the other's nickname. A surcharge for a twin's birth date gained nothing on two lists of twins, cost ofac_sanctions .002, and was dropped.
- Three Jr and three Sr scored 32 nats less together than apart, and were merged all the same. The first Jr and Sr gained 4 nats by joining, and no single mention gained by leaving.
  A cost has to hold for the first mention, and not only for the repeats.
- The share from names first raised the cost of a changed family name too, of which it says nothing. Eight filings under a married name then stayed apart from an entity that had proved that name. That cost is now as before.

## What is left

A list in which given names are misspelled as often as they conflict, and hardly anyone has two rows, looks like noise by both signs. Its few couples can still be merged.
