# The tuning for queries, at ten a second for each node

**The problem.** [Three](queries-beside-the-catch-up.md) [earlier](packets-for-each-query.md) [entries](sharing-a-core.md) tuned packets and priorities for 250 queries a second on each node. The target turned out to be 2,
and we now time days at 10. What still pays?

A throwaway build drew one of five designs for each second, the same on all nodes, so that they share the noise. Four local nodes, each pinned to a core of a shared 32-core VM at a load of 40 to 60; one run, on `e3e9f0a`'s code.

    coref bench --nodes 4 --cores 1 --first-cpu 26 --shards 8 --mentions 400000 --day-mentions 100000 --days 10 --queries 40 --seed 902 --no-verify

| during the days | queries | p50 | p90 | p99, ms |
| --- | --- | --- | --- | --- |
| as it was | 960 | 2.9 | 6.7 | 13.1 |
| **reads not gathered, and not steered to few or quick nodes** | 509 | 3.1 | 7.9 | 15.3 |
| that, and other nodes' reads always handed to a pool | 948 | 3.2 | 8.3 | 16.4 |
| the second row, without long slices for the executor | 920 | 3.1 | 7.5 | 12.6 |
| the second row, without long slices and at niceness 0 | 680 | 3.6 | 9.2 | 15.8 |

No query took 50 ms in any design. A p99 rests on five to ten queries here, so only the last row's p50 and p90 stand out.

**Removed** (`b307dae`): gathering reads for up to 20 ms, the estimates of each node's delay, and the choice of few nodes for reads that begin together. With a query every 100 ms there is nothing to share a message with.
A read now goes to this node's own copy, or else to the first holder that is not suspect. It may cost a millisecond at p90. Under an overload of 250 a second for each node, the earlier entry's figures say that it
costs the executor about 7 points of its core; we have not run that again.

**Kept:**

- The executor's niceness, which shows at the median.
- Long slices, and reading on the peers' loop. They show nothing here, but they paid on VMs whose packets pass through a tunnel's threads, at a cost for each query that does not depend on the rate. Loopback cannot judge that.
- The gateway's right of way, which is there so that a starved node can refuse in time, and the rehearsal, since at 10 a second a new server would stay uncompiled for minutes. Neither was timed.

## Bodies that are refused

A load on 300 nodes had 172,000 answers of 429, each after its body had been sent. At half a megabyte each that is 0.3 GB for a node, of roughly 20 that the load makes it send (our estimate). The client already
backs off to 4 s, and a longer pause would delay a day that overfills the backlog. We left it.
