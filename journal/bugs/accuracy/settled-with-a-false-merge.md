# A settled snapshot held a false merge that its mentions disprove

**Found by** the list of known bugs.

**How it showed.** `--wait` returned while the expansion that parts the merge was still queued. From 64 shards on, every expansion is queued.

**Cause.** `settled` left the queue out, for speed.

**Fix.** The API, the barrier and the metric say `settled` only if the queue is empty. So that this comes soon, the queue runs half a second into a lull and not five. A feed takes all of it along every 30 s and queues nothing in that epoch, where it took a part every two minutes.

**Cost.** A day is published as early as before, but `--wait` and `coref bench` now include its expansions. [Earlier runs](../../queued-expansions.md) put those at 2 s after six days on one machine, and at up to 15 s a day on 32 nodes; this was not timed again. Under a feed, one epoch in 30 s takes as long as its expansions do.

**Test.** `QueuedExpansionsTest`.
