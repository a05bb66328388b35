# A second attempt at three billion mentions

## The questions, written before the runs

1. **64 nodes of 3 million, with one name on 5 million.** What do compressed mail, the limit on a posting list and the cheaper tasks gain on a real network and with too little page cache? Does the new batching of log positions keep every mention through a power loss and a split?
   Do the load, the days and the check now fit into the 55 minutes of 1,000 nodes that the budget allows?
2. **1,000 nodes, once, if the pool lends them.** Do barriers, connections, voters and recall hold at 3 billion? [At half that size](the-full-size.md), two costs appeared that no smaller run had shown.

   The run on 64 nodes showed that the check would not end within the budget on 1,000, of which starting them takes a fifth. So we asked for 900, with the whole 3 billion.
   The pool refused that too: it again lent at most 500 nodes.
3. **500 nodes, with the corpus and seed of the earlier run.** Are [the heaviest tasks](the-heaviest-task.md), the epochs that were done twice and the slow feed mended? They showed only at 1.5 billion mentions, and a cut on one machine cannot say that nothing else was behind them.
