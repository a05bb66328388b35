# Evaluating by a user's own labels

## The problem

`coref evaluate` refused a truth file with 500 of 50,937 mentions, and took neither pairs nor CSV. It could not ask a service, and named no error.

## Options

| option | why not |
| --- | --- |
| a look-up for each labelled mention | needs only `read`, and no time in the size of the corpus. But beside a feed the answers come from several epochs, so a merge between two look-ups would count as an error. Not built |
| an endpoint that takes the labels | a new route, with rights and limits of its own. Not built |
| **stream one held snapshot's assignment, and keep the labelled mentions** | chosen. It needs the right `export`, and time in the size of the corpus |

The table is read by the code that reads all tables, and entities are scored by `ClusteringEvaluation`. A labelled mention that the assignment lacks is an error by default, since a spreadsheet drops leading zeros, and an id may lack its source. `NA` and the like are no label: read as one, they would make an entity of all unlabelled rows.

## Times

One run each, at a load of 120 to 150 on 32 cores, against `coref serve`.

| mentions | labels | wall | the command's CPU |
| --- | --- | --- | --- |
| 3,000 | 500 | 2.8 s | 2.1 s |
| 300,000 | 500 | 4.7 s | 2.4 s |
| 300,000 | 390,000, with `--subset` | 6.8 s | 4.6 s |

## A wrong guess

The first version stripped the spaces around a label's id, and compared the result exactly. `random-histories`, which works out the scores pair by pair, has the id `" 41 "`, and found it reported as missing. Spaces now count on neither side, and two ids that differ only by them are refused.
