# A second attempt at three billion mentions

## The questions, written before the runs

1. **64 nodes of 3 million, with one name on 5 million.** What do compressed mail, the limit on a posting list and the cheaper tasks gain on a real network and with too little page cache? Does the new batching of log positions keep every mention through a power loss and a split?
   Do the load, the days and the check now fit into the 55 minutes of 1,000 nodes that the budget allows?
2. **1,000 nodes, once, if the pool lends them.** Do barriers, connections, voters and recall hold at 3 billion? [At half that size](the-full-size.md), two costs appeared that no smaller run had shown.

   The run on 64 nodes showed that the check would not end within the budget on 1,000, of which starting them takes a fifth. So we asked for 900, with the whole 3 billion.
   The pool refused that too: it again lent at most 500 nodes.
3. **500 nodes, with the corpus and seed of the earlier run.** Are [the heaviest tasks](the-heaviest-task.md), the epochs that were done twice and the slow feed mended? They showed only at 1.5 billion mentions, and a cut on one machine cannot say that nothing else was behind them.

## 64 nodes

Single runs, without the idle search or the reserve for rebuilds. At `12a3ecc4`, 192 million loaded in 21 minutes, and three days of 6.4 million took 106, 115 and 95 s. The third was meant to have faults, but `strike` could not read the snapshot's size, and struck nothing.
A client of three-core gateways had a p99 of 121 ms and no error. Another sent a third of its 1,000 queries a second to a one-core node, and 1.4% failed.

Then all nodes lost power while idle, and went on with `68ed9194`. One day had a cut of seven nodes for 20 s, three kills, the distributor's among them, and a slow node. **It took 312 s.** A starved node held up several stages, and was not left out.
A feed of a minute during the repair was found within 4.4 s in the median, and 18.6 s at p99. `verify` passed on all 217.6 million, with a precision of .972 and a recall of .940. The worst false merge misplaced 1,047 of 2,762 mentions.

## 500 nodes

At `3ef468ca`, which still had the large cache. **The run as a whole was no faster than [the earlier one](the-full-size.md).** Four VMs were lost, for a cause that we do not know, one of them in the first day.

| | earlier | now |
| --- | --- | --- |
| the load, minutes; its epochs that were done twice | 37; 2 | 34; 0 |
| a full epoch of the load, s | 127 to 177 | 142 to 206 |
| two days, s | 168, 155 | 162, 187 |
| their heaviest tasks of `InitialClusteringStage`, s | 46, 35 | 11, 12 |
| queries' p99, ms; failed | 152; 0 | 192; 0 |

We did not tell slower machines from slower code. The feed, the day with faults and `verify` were not run, so this run has no row in `scale.csv`.

## A mend of the salvage that did not work

Marking the entity of a revoked decision's survivor for sampling failed its own new test. It also changed assignments that `SalvageTest` requires a salvage to keep. So that fault stays in the limits.

## On one machine

The benchmark on 24 nodes, with seed 4421, in turn on a noisy host: both days took 29.1, 31.1 and 35.2 s at `a6152dde`, and 24.1, 25.3 and 28.1 s at `3d9d740a`. The whole command took 7% more CPU, perhaps for the workers' warm-up.
