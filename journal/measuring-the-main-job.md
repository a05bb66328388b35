# Measuring the main job without flattering it

**The problem.** One number steers the work on speed: new mentions per core-second, while analysts
are served. It is easy to measure in a way that looks better than it is. `coref bench` uses the public
API alone, and [bench/README.md](../bench/README.md) has its options and the baseline's figures. No
rival design was built; these are the choices, and what the first runs showed.

- **Cores are counted, or else CPU time.** The first run had three "one-core" nodes on a large
  machine. They used 46 CPU-seconds in 7.4 s, twice their three cores
  (`coref bench --nodes 3 --mentions 100000 --days 2 --queries 500`, a shared 32-core Xeon VM). So the
  rate divides by cores × time or by the CPU time used, whichever is more, and `--first-cpu` pins the nodes.
- **The load is an open loop.** A client that waits for each answer asks less when the service stalls,
  and so hides the stall. Questions are timed from when they were due, and an error is an infinite latency.
- **The warm-up is reported, not hidden.** In the baseline's first 20 s of queries the p99 was 2.5 to
  3.5 s, against 57 ms during the days. A node that has just started is slow for a while. One cause
  that we removed was loading ICU's transliteration tables at the first query in another script.
- **Answers are checked against the snapshot that they name,** but a full assignment for each epoch
  would cost more than the job. Each answer becomes a claim, "this mention is in one of these
  entities". Claims of one epoch have to agree with each other, and afterwards with a slice of that
  epoch's assignment.
- **Days are written to files first,** and sent as `coref ingest` sends them, so that generating them
  is not on the clock. The base is generated as it is sent, since it may not fit the client's disk.

**What it found.** The first run with `--quality` failed: after four days F1 was 0.005 below
resolving from scratch overall, and 0.009 below on the days' mentions. The ids check failed too (79 of
16,198), but its rule was wrong: it called an entity untouched even if a new mention had joined
it by mistake. And on 8 pinned nodes a day that became two epochs took 21 to 35 s, against 13 to 17 s for
one, because the first epoch began on the day's first request.
