# Spark against resident workers on real machines

## The question, written before the run

On one machine resident workers take a day in 58% of Spark's time. There, all nodes are equally fast, a byte between them costs nearly nothing, and a node holds only 100,000 mentions.
Do they still win when the network costs CPU, the machines differ, and each holds 3 million mentions in 4 GiB? And where does the time of a day and of the first load go there?

32 machines are the fewest that have the stragglers and the many-to-many exchange of a large cluster. One machine cannot hold their 96 million mentions three times.

## A second question, written before its run

The first run showed a load of 380 µs a mention, and days with a third of each core idle. What do the changes made since then gain, together with the store of replicas?
Does a load work with every node as its own client, as it has to at the full size? The machines differ twofold, so only the same 32 can give the comparison.
