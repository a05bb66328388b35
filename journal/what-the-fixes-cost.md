# What the fixes cost

## Between `33ad79b8` and release 0.3.0

`33ad79b8` and `15cb66c4` ran in turn, three times each, on an idle VM of 32 AMD EPYC cores:
`coref bench --nodes 5 --cores 4 --memory 6144 --mentions 200000 --days 4 --day-mentions 6000 --seed 1819 --no-verify`. Nothing was tuned.

| median (range) | before | after |
| --- | --- | --- |
| the base, seconds | 23.9 (21.7 to 25.4) | 23.8 (23.6 to 25.9) |
| four days, seconds | 7.4 (7.0 to 7.4) | 7.6 (7.6 to 7.7) |
| their stages | 94 | 100 |
| seconds in those | 2.60 (2.57 to 2.67) | 2.88 (2.87 to 2.98) |
| bytes sent for each new mention | 2,160 | 2,227 |
| queries meanwhile, p50 in ms | 2.7 (2.7 to 3.1) | 2.9 (2.6 to 3.2) |
| the same, p99 | 12.8 (12.1 to 14.2) | 12.4 (11.4 to 14.2) |
| CPU of the whole run, seconds | 731 (716 to 739) | 749 (732 to 800) |
| B-cubed precision, recall | .9756, .9655 | .9758, .9654 |

The stages take about a tenth longer. These days are small, so a large one may pay that tenth in full. The run has no decisions, backups or faults, so it does not show what their fixes cost.
An earlier comparison, with `14073e33` on a busier host, gave 7.5 s (7.4 to 7.7) and 8.5 s (8.1 to 9.8) for the days, and 30% more in stages.

On the 33 sets of `bench/accuracy DATA --held-out`, no B-cubed F1 fell by more than .001. On ofac_sanctions, pairwise F1 fell from .563 to .533, pairwise precision from .657 to .561, and the worst false merge grew from 107 of 123 to 159 of 181.
That set's search [ends in one of two states](bugs/decisions/merge-draws-a-stranger.md), and it now seems to reach the worse one more often.

Two rows of the table that was stored for 0.2.0 were older than `33ad79b8`, which gives today's figures for both. B-cubed and pairwise F1 had been .869 and .874 on generated_news, and are .848 and .665. On aminer_long_text they had been .894 and .968, and are .945 and .978. We did not look for the commit.

## Between `3a1c9726` and `66293c16`

`3a1c9726` and `5464ad84` ran in turn, three times each, on an idle VM of 32 AMD EPYC cores: `coref serve --threads 2 --idle-search off`, and `coref ingest --wait` for each file of
`coref generate --mentions 200000 --days 6 --day-mentions 6000 --seed 1819`.

| median (range), seconds | before | after |
| --- | --- | --- |
| the load | 21.8 (20.9 to 26.2) | 22.8 (22.2 to 24.2) |
| six days | 14.0 (13.5 to 14.3) | 15.4 (15.1 to 15.7) |

The same with `e5955414`, after the last fix: the load took 24.2 s (21.4 to 28.4) before and 26.6 s (25.1 to 27.7) after, and the days 15.5 s (15.1 to 17.5) and 17.0 s (16.9 to 17.6). That is a tenth more, and within the spread.

A cluster pays more: for each added stage, for the third disk, and since [each query asks the voters](bugs/clusters/suspended-machine.md). `3a1c9726` and `c6c337ef` ran in turn, three times each, on such a VM, with 2,000 queries a second:
`coref bench --nodes 5 --cores 4 --memory 6144 --mentions 200000 --days 4 --day-mentions 6000 --seed 1819 --no-verify`. The voters' share grows with the queries of all nodes, and no larger cluster was timed.

| median (range) | before | after |
| --- | --- | --- |
| four days, seconds | 9.3 (8.7 to 9.4) | 12.9 (12.9 to 13.1) |
| their stages | 58 | 139 |
| reading the largest entity meanwhile, p50 in ms | 0.7 (0.7 to 1.0) | 6.7 (6.0 to 6.9) |
| the same, p99 | 12 (6 to 20) | 25 (23 to 28) |
| CPU of the whole run, seconds | 710 (698 to 784) | 1,116 (1,100 to 1,123) |
| B-cubed precision, recall | .9753, .9663 | .9752, .9660 |

Accuracy did not pay. This is B-cubed F1 on the whole sets, by `bench/accuracy DATA --held-out --generated 1000000`; patentsview and gleif were not at hand.
`30a1e7ec` read lists of birth dates in [a way that was then undone](bugs/accuracy/list-of-identifiers.md#given-up); on other input the model is the same:

| | `3a1c9726` | `30a1e7ec` |
| --- | --- | --- |
| fec_committees | .938 | .938 |
| ofac_sanctions | .863 | .866 |
| historical_50k | .975 | .975 |
| febrl3 | 1.000 | 1.000 |
| patstat_companies | .917 | .918 |
| aminer_authors | .890 | .889 |
| a generated register of a million | .965 | .965 |

Pairwise F1 did fall on ofac_sanctions, from .556 to .535, where the worst false merge grew from 113 of 128 to 159 of 181. On aminer_authors that grew from 27 of 81 to 39 of 59, and in the million from 31 to 47.
At `30a1e7ec` the cases `placeholders`, `dates`, `other-peoples-facts`, `long-company-names` and `mixed-sources` hold. [The quality gate](loading-a-base.md#the-gate-has-little-room-even-under-the-right-model), which allows -.02,
passes with -.0117, -.0185 and -.0102 on the seeds 1802 to 1804: one run each.
