# A feed on 160 nodes

**The problem.** A feed of 1,200 mentions a second was found after 26 s, and at the p99 after 39. One epoch followed another every 15.5 s, against 1.5 s on ten nodes with as few mentions for each.

## Where the time went

Means of seven epochs of 15,000 to 26,000 mentions, from the distributor's log and all workers' traces. The machines' clocks differed by up to 0.2 s, so each was corrected by its median offset at the stages' starts.

| part of an epoch | s | cause |
| --- | --- | --- |
| reading the log | 0.9 | A few dozen readers open a stream and ask its bookies. The slowest took 0.6 s for 6 ms of CPU |
| 17 further stages, until half of the nodes have run their tasks | 0.5 | Their CPU time is 0.2 s |
| until nine in ten have | 0.8 | |
| until the last has | **3.4** | Eight nodes were last in 98 of 135 stages. Their hosts stole 24 to 42% of their time, and the median node's 4% |
| until all mail is with its relay | 0.8 | Each node made up to 26 calls a stage and answered as many, for 0 to 140 KB. The slow nodes were relays too |
| the relays' calls, the answers, and the next order | **3.0** | A third wait for the slow nodes, and the distributor |
| writing the files | 1.1 | 0.3 s on the median node |
| from there to the next epoch's first stage | **5.1** | The last answers 0.5, loading and counting copies 2.0, publishing 1.4, and cutting and announcing 1.2. **The distributor's host stole 60 to 65% of its time.** While it stole little, publishing took 0.15 to 0.3 s |
| once, at the feed's start | 7.4 | The feed was taken for the beginning of a burst, and waited out |

The cores were idle for 69% of the time, and ran tasks for 1.8%.

**Wrong guesses.** We had suspected cold pages, merges, postponed probes, the queued expansions and the 1,920 files. None of them shows: the expansions had ended before the feed began. We had also suspected work that grows with the shards. It is about 0.3 s of the distributor's CPU at 2,000 shards of 120 files.
The cause was that an epoch waited about 55 times for the slowest of 160 hosts, and at every step for one that happened to be crowded.

## What changed

| change | by itself |
| --- | --- |
| **Light mail travels in the orders.** Up to 64 KB go in a node's answer to its row's leader, from there to the other leaders, and on in the next order. A stage then waits once for each node instead of three times, and uses only the links of the orders and those between leaders | `bench/grid 500 25`, all its cases together, three times in turn: 58 s (54 to 61) before and 46 (45 to 46) after, with 21% less CPU |
| **A light pass avoids steal time.** A shard runs on its second holder if that one's host steals 8 points less. A node without shards gets no orders. It stays in the view, so no connection changes and it can stand in for a lost node | Not timed alone. In the traces, the last task of the 17 stages ends after 4.6 s in all, and after 2.5 s without the fifth of the nodes that had most steal time just before. That is an upper bound of the gain, since a shard's holders can both be crowded |
| **The distributor leaves a crowded host,** between two epochs, after two minutes at 35% or more, if another candidate's has 15% or less. Idle cores do not count | Not timed. In that run it would have left during the load, for a node with under 10% |
| The servers load while the copies are counted | Not timed: the shorter of two rounds to all nodes |
| A short epoch waits for a first copy of each file for 1 s, and only for the others for 150 ms | Not timed. Among 500 nodes some file would always miss the 150 ms, and all nodes would be asked twice more |
| What is no burst after six windows is a feed | 7.4 s become about 1.5 |
| The base's digest and sizes are kept, and a stack's changes are worked out once for both holders | 100 of 270 ms at 2,000 shards, timed step by step on made-up stacks |
| The two minutes for which the queued expansions yield to a feed count from the last day | The late 0.4% of a day had taken them along, in an epoch of 20 s |

**On 64 real nodes,** with two hops forced and no crowded distributor, the feed ran once before and once after the changes to mail, steal time, loading and bursts, with other work of this release and a restart between.

| s | before | after |
| --- | --- | --- |
| the 18 or 19 stages between reading and writing, until their last tasks have ended | 0.97 | 0.89 |
| their mail and barriers | 0.77 | **0.37** |
| writing, until the last node has | 0.41 | 0.50 |
| from there to the next epoch's first stage | 0.31 | 0.29 |
| acknowledged to found, p99 of the worst client | 6.3 | 5.3 |

A task's time cannot tell a crowded host from cold pages, which is why [light stages do not count](a-feed-on-cold-pages.md) towards a node's speed. Steal time can, and is known on an idle node too.

Light mail that a leader holds is lost with the view. The stage before is then ordered again, and its shards send from memory, as in any replay.

| not built | why |
| --- | --- |
| Leaving crowded nodes out of a light pass's view | The grid would change from epoch to epoch, and each change waits for new connections |
| All light mail through the distributor | An epoch had 57 MB |
| Not counting the copies of a short epoch | That was [a bug](bugs/disks/short-epoch-is-not-checked.md) |
| Fewer stages | Each carries mail that the next needs |
| Moving ZooKeeper's voters off crowded hosts | Three of the five were. Each of an epoch's nine transactions then waits for one of them |

## The fixed costs of a day

| | s | what it was |
| --- | --- | --- |
| before the first stage | 6.9 | 5.4 s in which the clients sent the day, and 1.2 s until the pause was seen |
| between 24 stages | 2.6 | The relays' last calls, and the crowded distributor |
| until the clients saw it | 2.4 | 1.4 s of loading and counting copies, and 0.7 s of publishing |
| between the load's passes | 52 | The same, and the next view: 13 times 4 s |
| the late 0.7% of the day with faults | 71 | 43 s for two starved nodes, which were left only once their stages had ended |

## A day that waits for a restart

When all of 64 nodes were restarted with a day in the log, its first stage took 85 s in place of 5, and its epoch 231 s. Six workers were left out for silence, some of them more than once, and at least two lost their sessions with ZooKeeper. **This is not mended.**
We looked at three of them. Their cores were full for 50 to 90 s: the starting server took up to 48%, the store up to 29%, and the benchmark's client, which was making up the next day, about 38%. The worker got a tenth, and its tasks 1%. A node that was done with starting after 30 s then idled for a minute.
No single process is at fault, and longer timeouts after a start would only have the stage wait for the same nodes.
