# Where the time goes

## The questions, written before the runs

1. **Eight nodes, for a few minutes.** Do `trace` and `timeline` account for a day's seconds on real machines? A mistake in them would waste the large run.
2. **The full size, or the largest that the pool and the budget give, before any speed work.** For each stage of a load and a day: when have half, 90% and all of the nodes finished, what did they do until then, and why were the last ones last?
   The runs on 500 nodes gave only means and the slowest task. Stragglers among a thousand machines, mail in two hops, and the voters under 2,000 queries a second show on no smaller cluster.
3. **About 32 nodes of 3 million, after the speed work.** What do the changes gain where packets are dear, the page cache is short and the cores differ? What does one fault cost now?
   Do all acknowledged mentions outlast a loss of power on all nodes, and a split of the network?
