# What the fixes between `3a1c9726` and `66293c16` cost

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
