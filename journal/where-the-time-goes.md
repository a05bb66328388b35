# Where the time goes

## The questions, written before the runs

1. **Eight nodes, for a few minutes.** Do `trace` and `timeline` account for a day's seconds on real machines? A mistake in them would waste the large run.
2. **The full size, or the largest that we can borrow, before any speed work.** For each stage of a load and a day: when have half, 90% and all of the nodes finished, what did they do until then, and why were the last ones last?
   The runs on 500 nodes gave only means and the slowest task. Stragglers among a thousand machines, mail in two hops, and the voters under 2,000 queries a second show on no smaller cluster.
3. **About 32 nodes of 3 million, after the speed work.** What do the changes gain where packets are dear, the page cache is short and the cores differ? What does one fault cost now?
   Do all acknowledged mentions outlast a loss of power on all nodes, and a split of the network?

## How it is measured

Each worker logs when it began and ended a stage, and `bench/ladder/trace` reads `/proc` twice a second. `bench/ladder/timeline` joins them. A row adds up all runs of a stage, each from its own start. Fused stages have the name of their largest part.

- **half, 90%, last:** the seconds until so many nodes had finished. From 90% to the last is the tail.
- **The shares** are those of the one-core nodes, until the 90%. *tasks* is computing. *mail* and *kernel, network* are sending: the machines' network is a tunnel on the same core. *JVM* is the collector, the compiler and the writers of segments.
  *server* is queries and ingest, and *store* the log and the copies. *disk* is idle time with a read or write open. *stolen* went to the host, and rises with the traffic. *idle* is waiting: at the barrier, or between stages for the distributor and the relays.
- **Why the last was last** names the largest part of its excess over the median node. "A shared core" means that its tasks waited for its own mail, copies and server.

**A wrong guess.** The first tables gave `ReadMentions` 56 s of a day. When a node leaves, all others run the earlier stages again for its shards, and those lines had been added to the first run.

## 500 nodes, before the speed work

**We asked for 1,000 machines, and could borrow only 500.** So this is half of the full size, at the same density: 1.5 billion mentions, one name on 5 million, days of 50 million, and 2,000 queries a second. It is one run of `a70a00ea4`, which has only [the faster reading of plain text](reading-a-mention-once.md).
489 machines had one core, 4 GiB and 8 GiB of disk; five seeds had four cores, and six gateways three. `rebuild-reserve` and `idle-search` were off. Three machines were lost for good, unplanned: two in the load, and one in the second day. We sent their parts again from others. The counts matched, but `verify` was not run.

| | took | the limit | times the limit |
| --- | --- | --- | --- |
| the load | 2,501 s | 420 s | 6 |
| three days | 253, **191**, 349 s | 14 s | 14 at best |
| a query: typical; slowest 1% | 20 and 22 ms; 263 ms at one client, and 6.5 s at the other | 6 ms | 3.5 |

**How the limits are counted.** All work of a node shares one core. A mention needs 93 µs of today's model code on an ideal store, with no stages, mail or sampler; moving its bytes without any model needs 20. At least 2 KB of it have to be sent: two copies of its line, two of its 730 stored bytes, and one trip to its owner.
A megabyte that is sent and received cost these machines 24 ms, so that adds 48 µs. A node has 100,000 mentions in a day, and 3 million in the load. A query needs three round trips of 2 ms. The disks are no limit.

### The second day

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 7.5 | 7.5 | 7.5 | 0 | 0 | 0 | 19 | 5 | 5 | 18 | 1 | 3 | 50 |  |
| ReadMentions | 1 | 3.1 | 3.7 | 4.4 | 15 | 17 | 5 | 3 | 5 | 1 | 24 | 0 | 11 | 18 | a shared core 0.8 |
| between stages | 36 | 8.0 | 8.0 | 8.0 | 3 | 0 | 0 | 3 | 1 | 0 | 8 | 0 | 1 | 82 |  |
| SummarizeMentions | 1 | 5.4 | 6.6 | 8.2 | 50 | 5 | 3 | 3 | 1 | 1 | 16 | 0 | 7 | 14 | more work 1.5 |
| Blocking | 6 | 10.1 | 12.3 | 17.5 | 36 | 7 | 3 | 3 | 1 | 1 | 19 | 1 | 7 | 21 | a shared core 2.7, its host 2.5 |
| SelectCandidates | 3 | 8.8 | 10.4 | 13.4 | 16 | 19 | 3 | 3 | 1 | 1 | 26 | 0 | 12 | 18 | a shared core 2.5, its host 0.5 |
| ScoreCandidates | 3 | 9.8 | 12.2 | 16.9 | 56 | 1 | 2 | 3 | 2 | 1 | 12 | 1 | 3 | 20 | a shared core 2.1, more work 1.9, waiting 0.7 |
| InitialClustering | 5 | 10.2 | 13.5 | 52.7 | 43 | 5 | 3 | 3 | 1 | 1 | 14 | 0 | 5 | 24 | more work 36.7, a shared core 2.4 |
| replaying a node's shards | 1 | 2.7 | 6.5 | 6.7 | 1 | 2 | 1 | 4 | 1 | 0 | 8 | 0 | 2 | 82 | a late start 0.2 |
| SampleSuperEntities | 2 | 1.5 | 2.0 | 4.0 | 39 | 7 | 1 | 3 | 1 | 1 | 13 | 0 | 4 | 30 | a shared core 2.0 |
| ApplyEntityUpdates | 3 | 2.0 | 2.7 | 4.6 | 33 | 2 | 1 | 3 | 1 | 1 | 19 | 8 | 2 | 30 | its host 1.9 |
| EmitIndexDeltas | 1 | 7.1 | 8.6 | 10.6 | 46 | 7 | 2 | 3 | 1 | 1 | 17 | 2 | 6 | 15 | more work 2.1 |
| UpdateQueryIndex | 1 | 6.4 | 7.6 | 9.7 | 46 | 5 | 4 | 3 | 1 | 0 | 19 | 1 | 5 | 15 | a shared core 2.1 |
| IndexSharedTerms | 1 | 1.3 | 1.7 | 2.5 | 47 | 2 | 2 | 3 | 1 | 0 | 13 | 2 | 2 | 28 | a shared core 0.8 |
| WriteSegments | 1 | 6.4 | 8.3 | 11.7 | 1 | 3 | 21 | 3 | 15 | 0 | 23 | 0 | 10 | 24 | a shared core 3.4 |
| until the clients saw it | 1 | 1.2 | 1.6 | 3.1 | 0 | 1 | 0 | 11 | 3 | 2 | 11 | 0 | 1 | 70 | polling 1.5 |
| shorter ones | 8 | 4.4 | 6.0 | 9.6 | 19 | 5 | 2 | 3 | 1 | 1 | 20 | 4 | 5 | 41 | its host 1.6, more work 1.3, a shared core 0.8 |
| **all** | 75 | 95.9 | 119.0 | 191.2 | 28 | 6 | 4 | 4 | 3 | 1 | 17 | 1 | 6 | 31 | more work 43.5, a shared core 19.7, its host 6.6 |
| meanwhile: sending | 1 | 5.5 | 6.0 | 7.1 | 0 | 0 | 0 | 22 | 6 | 6 | 20 | 1 | 3 | 42 |  1.0 |

The other days had the same shape. The first began unevenly, so that its last 7% took a second epoch of 38 s. In the third, one client's last requests were acknowledged after 234 s, and four more epochs followed; we do not know why it was late.

### The load

In this table the workers' event loop counts under *JVM*, and not under *mail*.

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 208.8 | 208.8 | 208.8 | 0 | 5 | 12 | 5 | 2 | 43 | 7 | 0 | 2 | 24 |  |
| ReadMentions | 12 | 115.2 | 141.1 | 186.0 | 11 | 5 | 15 | 9 | 6 | 3 | 21 | 0 | 11 | 18 | a shared core 44.3, waiting 0.6 |
| between stages | 258 | 37.5 | 37.5 | 37.5 | 6 | 0 | 2 | 1 | 1 | 1 | 6 | 0 | 1 | 81 |  |
| AdmitMentions | 11 | 12.1 | 17.5 | 39.1 | 30 | 0 | 10 | 10 | 4 | 3 | 14 | 2 | 4 | 25 | a shared core 20.6, waiting 1.0 |
| replaying a node's shards | 4 | 21.2 | 29.9 | 31.9 | 1 | 2 | 1 | 1 | 1 | 0 | 7 | 0 | 1 | 85 | a late start 1.9, more work 0.1 |
| SummarizeMentions | 11 | 145.4 | 171.5 | 211.7 | 49 | 1 | 7 | 6 | 3 | 2 | 13 | 0 | 7 | 12 | a shared core 24.9, more work 15.3 |
| InitialClustering | 14 | 141.3 | 169.5 | 224.1 | 48 | 3 | 11 | 1 | 1 | 0 | 14 | 0 | 7 | 14 | more work 29.2, a shared core 25.1, its host 0.2 |
| Blocking | 27 | 99.1 | 121.3 | 174.2 | 43 | 4 | 11 | 1 | 1 | 0 | 14 | 0 | 6 | 19 | a shared core 35.6, more work 13.0, its host 4.4 |
| SelectCandidates | 14 | 168.8 | 194.6 | 244.9 | 12 | 7 | 19 | 1 | 1 | 0 | 26 | 0 | 12 | 22 | a shared core 48.4, more work 1.8, its mail 0.1 |
| ScoreCandidates | 15 | 86.3 | 116.6 | 165.9 | 61 | 0 | 4 | 1 | 1 | 0 | 6 | 0 | 2 | 24 | more work 40.1, its host 9.2 |
| SampleSuperEntities | 13 | 80.2 | 108.0 | 148.2 | 46 | 3 | 10 | 1 | 1 | 0 | 12 | 0 | 6 | 21 | more work 21.3, a shared core 18.8 |
| WriteSegments | 12 | 127.8 | 160.0 | 227.1 | 0 | 0 | 27 | 1 | 17 | 0 | 21 | 0 | 10 | 22 | a shared core 56.0, waiting 11.0 |
| EmitIndexDeltas | 12 | 151.1 | 184.8 | 258.1 | 50 | 2 | 7 | 1 | 1 | 0 | 15 | 1 | 7 | 17 | a shared core 67.1, more work 6.2 |
| UpdateQueryIndex | 10 | 71.9 | 88.5 | 125.6 | 45 | 2 | 11 | 1 | 1 | 0 | 15 | 1 | 7 | 18 | a shared core 21.0, more work 12.4, its host 3.7 |
| IndexSharedTerms | 11 | 12.4 | 16.7 | 34.7 | 52 | 1 | 5 | 1 | 1 | 0 | 8 | 0 | 2 | 31 | more work 17.9, its host 0.1 |
| shorter ones | 138 | 95.3 | 120.8 | 183.3 | 23 | 2 | 10 | 1 | 2 | 1 | 13 | 1 | 4 | 43 | a shared core 30.0, its host 16.5, more work 11.1 |
| **all** | 563 | 1574.4 | 1887.2 | 2501.1 | 29 | 3 | 12 | 3 | 3 | 5 | 15 | 0 | 6 | 23 | a shared core 391.8, more work 168.3, its host 34.0 |
| meanwhile: sending | 1 | 2030.5 | 2050.0 | 2226.0 | 22 | 2 | 10 | 3 | 3 | 5 | 13 | 0 | 5 | 37 |  175.9 |

### What it says

A day's 191 s are 96 until half of the nodes have finished, 23 more until 90% have, and a tail of 72. All three kinds of cure are needed.

1. **One task is half of the tail.** In each day one expansion took 30 to 61 s of CPU, while 499 nodes waited. It was shard 563 twice. [Expansions are now queued](queued-expansions.md).
2. **Sending costs as much as computing.** Until the 90%, tasks have 28% of the cores, and mail, the network and the host 29%. `SelectCandidates` computes for a sixth of its time, and in the load it sends 760 bytes a mention, over two hops. So bytes count as much as CPU: 100 bytes of mail cost 5 µs. [Mentions now go straight to their owners](lone-mentions-travel.md).
3. **The rest of the tail is a different node each time,** whose core is taken by its own traffic, at two to three times the usual cost. Tasks took only 0.73 to 1.34 times the median node's CPU, so slow processors are not the cause. The longest stages lent no task at all, presumably since their loans pass 24 MB.
4. **A barrier costs 0.2 s even without work,** and an epoch of 3,200 mentions took 13 s.
5. **A node read 3.7 GB from its disk in 150 s,** with 1.4 GB of page cache and a read-ahead of 2.5 MB. It waited little for that, but look-ups were a quarter of its tasks' CPU.
6. **Gateways with 330 queries a second are starved workers.** Four of the six left the first day as slow, and the replays cost it 18 s. We do not know why one client's p99 was 6.5 s. No query failed.

### Pushed further: the disks filled

One node held 5.7 GB after the load, or 1.9 KB a mention where 32 nodes need 1.4. After three days the mean was 7.1 GB of 8, and **a fourth day did not get through.** Nodes without room gave up their shards, those that were to take them had no room either, and the placement changed every two seconds.
Stages took up to six times as long, and we stopped after three minutes. The status named the full disks, and reported no loss. The full size cannot run for more than three days until a node stores less, and the placement has to stop moving shards when all disks are full.

That fourth day was meant to try mail in one hop, which should save up to 5 s of a node's CPU in a day. **The trial says nothing about its speed.** It did show nodes that were dropped for a failed handshake, and 1,944 connections on one node.

## 32 nodes, after the speed work

**This table is not at the full size:** we had no time for a second run on 500 nodes. Three clusters of 32 ran at once, on different machines, with the same corpus: 96 million mentions, days of 2.88 million, and seed 110232.
27 nodes had one core, and five seeds two. Each node was its own client, and asked 10 queries a second. `rebuild-reserve` and `idle-search` were off. Each column is one run. `701199f41` still had a rule of blocking that [was then removed](lone-mentions-travel.md), which adds 2 to 3% to the mail.

| | `1622d81b` | `701199f41` | the same, with 8 shards a node | aim | limit |
| --- | --- | --- | --- | --- | --- |
| the load, s | 1,756 | 1,550 | 1,458 | 600 | 420 |
| three days, s | 173, 119, 119 | **87, 80, 90** | 98, 76, 86 | 45 | 13 |
| their queued expansions afterwards, s | none | 46 | not kept | | |
| a day's mention: CPU of all JVMs, µs | 634 | 451 | | | 93 |
| a node's day: MB sent; read from disk | 460; 2,700 | 370; 3,700 | | | 180 |
| queries: the median client's p50, p99; the worst p99, ms | 21, 143; 366 | 17, 94; 141 | | p99 50 | 6 |
| failed queries | 4 of 130,000 | 0 of 81,000 | | 0 | |
| a feed of 1,200 a second: p50, p99, s | 43, 58 | 22, 30 | 13, 18 | p99 3 | |
| a sample's precision, recall | .9723, .9427 | .9730, .9423 | | | |

The third column is from one client's log, since we ended the clients too early. **Eight shards show no clear gain** for a day. With the queue, three days took 303 s against 412. The old version's first day had a slow node, so the fairer figure is that of the other two: 0.71 of the time, or 0.84 with the queue.

### The second day

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 5.2 | 5.2 | 5.2 | 0 | 0 | 1 | 25 | 6 | 6 | 22 | 0 | 10 | 30 |  |
| ReadMentions | 1 | 2.9 | 3.7 | 3.7 | 11 | 9 | 16 | 9 | 4 | 3 | 31 | 1 | 12 | 5 | a shared core 0.1 |
| AdmitMentions | 1 | 0.6 | 1.1 | 1.4 | 20 | 2 | 8 | 8 | 2 | 3 | 22 | 4 | 7 | 23 | a shared core 0.4 |
| SummarizeMentions | 1 | 3.9 | 4.6 | 5.2 | 45 | 5 | 3 | 8 | 2 | 3 | 15 | 0 | 8 | 11 | more work 0.5 |
| LookUpKeys | 1 | 2.1 | 2.5 | 3.4 | 35 | 8 | 2 | 6 | 2 | 2 | 19 | 1 | 9 | 15 | a shared core 0.9 |
| RouteMentions | 1 | 1.0 | 1.4 | 1.9 | 27 | 8 | 2 | 7 | 2 | 2 | 21 | 0 | 11 | 20 | a shared core 0.5 |
| InitialClustering | 1 | 6.5 | 7.9 | 9.1 | 47 | 2 | 5 | 7 | 2 | 3 | 16 | 0 | 7 | 12 | a shared core 1.2 |
| Blocking | 3 | 3.4 | 4.1 | 5.2 | 43 | 3 | 3 | 7 | 2 | 2 | 16 | 1 | 7 | 17 | a shared core 1.0, its host 0.1 |
| SelectCandidates | 2 | 2.7 | 3.4 | 4.6 | 20 | 11 | 3 | 8 | 2 | 2 | 24 | 1 | 11 | 19 | a shared core 1.2 |
| ScoreCandidates | 2 | 4.0 | 5.0 | 6.1 | 53 | 1 | 1 | 7 | 2 | 2 | 12 | 0 | 5 | 17 | a shared core 0.7, more work 0.4 |
| SampleSuperEntities | 2 | 1.5 | 1.9 | 2.3 | 41 | 4 | 2 | 6 | 2 | 2 | 14 | 0 | 7 | 24 | a shared core 0.4 |
| ClaimEntities | 1 | 0.5 | 0.9 | 1.4 | 16 | 2 | 1 | 7 | 2 | 3 | 21 | 7 | 8 | 33 | more work 0.5 |
| EmitIndexDeltas | 1 | 5.9 | 7.6 | 8.7 | 36 | 5 | 2 | 8 | 2 | 2 | 18 | 3 | 10 | 15 | a shared core 1.2 |
| UpdateQueryIndex | 1 | 4.3 | 5.9 | 6.1 | 37 | 2 | 4 | 7 | 2 | 3 | 18 | 1 | 9 | 18 | a shared core 0.2 |
| IndexSharedTerms | 1 | 1.0 | 1.3 | 1.6 | 37 | 2 | 3 | 7 | 2 | 2 | 15 | 1 | 7 | 23 | a shared core 0.3 |
| WriteSegments | 1 | 6.8 | 8.3 | 9.9 | 0 | 3 | 16 | 7 | 15 | 3 | 26 | 0 | 14 | 16 | a shared core 1.7 |
| until the clients saw it | 1 | 1.1 | 1.4 | 1.4 | 0 | 0 | 0 | 20 | 4 | 4 | 17 | 0 | 11 | 44 | polling 0.1 |
| shorter ones | 29 | 1.1 | 1.7 | 2.2 | 16 | 3 | 2 | 7 | 2 | 2 | 15 | 1 | 7 | 44 | a shared core 0.4, its host 0.2 |
| **all** | 51 | 54.4 | 67.8 | 79.6 | 29 | 4 | 5 | 9 | 4 | 3 | 19 | 1 | 9 | 18 | a shared core 10.1, more work 1.4, its host 0.2 |
| meanwhile: sending | 1 | 3.9 | 4.4 | 4.8 | 0 | 0 | 0 | 28 | 7 | 7 | 23 | 0 | 10 | 25 |  0.4 |

### Faults

| what was done | what came of it |
| --- | --- |
| The distributor's node and another were cut off for 20 s, 31 s into a day's epoch | The successor was elected after 4 s, and continued with all six stages 12 s later. The epoch took **133 s for 75**, with a slow node that left as well, and with disks that were 85% full. The aim is 15 s more. 105 queries failed at clients that asked only sound nodes; we did not find out why |
| Under a feed, 12 of the 32 nodes were cut off for 20 s, the distributor's among them. 30 s later all 32 lost power | **All 45,670 acknowledged mentions were there.** Most nodes served after 28 to 47 s. No epoch came between the split and the loss of power, and the first one afterwards took 80 s |
| Nothing | One node was taken for silent at least twice in a load, and was back within a second with its shards |

**`verify` passed** on the second cluster's 113,280,000 mentions, after six days, the feed and the cut. B-cubed precision is .975 and recall .945, and the worst false merge misplaces 716 of 2,184 mentions. The other two clusters were not verified.
It took three tries. With 32 exports at once, eight and then five gave up with "was silent for 20 s", mostly on the stream `loaded`. The last five passed when they ran again beside fewer others. The cause was found later: `loaded` reads all mentions of its slice and may have no line to send, which the client took for silence. A stream now sends blank lines meanwhile, if its reader asks for them.

**A wrong guess.** Our first look after the loss of power missed three quarters of the mentions. It had waited for `waiting` to be 0 in the status, which happens when an epoch takes them up, and not when it is published.

### What stands in the way

A day is now at six times the limit, and a load at four. The tail is down to 12 s, so the machines are busy, and mostly not with tasks. In this order:

1. **Sending: 32% of the cores, against 29% for tasks.** A node still sends 4 KB for each mention. `ReadMentions` and `WriteSegments` only move bytes, and take 14 s of a day, and a third of a load's epoch. Faster tasks therefore gave the load little: its epochs took 105 to 132 s, and the old version's 111 to 181.
2. **Idle: 18% before the 90%, and the tail after it.** Each stage waits for the nodes whose cores are most taken by traffic. Nothing runs beside the barriers yet: [the second lane](plans.md) is only a design.
3. **The page cache is too small for [the prefetch](resident-tables.md).** It has 1.2 to 1.4 GB, and the prefetch may ask for as much as the heap holds. Reads rose by a third, though tasks wait for them only 1% of the time. We did not time a day without it.
4. **A feed's epoch takes 14 s for 570 mentions a node,** in which tasks compute for 6% of the time. Half of the nodes are done after 5 s. Small tasks take ten times their CPU, on cold pages and behind queries, and a few nodes' merges make `WriteSegments` last 3.6 s.
5. **A late client costs a whole epoch.** In each of three days that began with newly started clients, one part of 32 came after the first stage, and its 3% took another 20 to 35 s. So we have no clean day without queries. The first 97% of one took 71 s.
6. **A day's files are not collected soon enough for 8 GiB:** 5.4 GB after the load, and 7.0 after six days.
7. **Entities are renamed 36 times as often** as in the old version: 102,600 times in three days, against 2,805. A merge of equal entities [now gets a new id](one-rule-for-ids.md), and the old ids lead there. We did not measure how much of the rise that explains.

## Ten nodes, to take the kernel's share apart

**The question, written before the run.** A node sends 370 MB in a day, which explains 9 s of the 25 that the kernel, the network and the host take. What is the rest? A profile of the whole machine shows that only where the page cache is short and packets are dear. Ten nodes have the same load each as a thousand.

Ten one-core nodes held 30 million mentions (seed 30110), and each asked 10 queries a second. `perf record -a` ran on one that was no voter. The same ten machines ran each build in turn, once.

| a day, % of the core | `01b1a1ec8` | `bc78444dd` |
| --- | --- | --- |
| tasks, with their own reads in the kernel | 34 | 34 |
| idle | 27 | 27 |
| all event loops: queries, ingest, mail and copies | 9 | 10 |
| the tunnel's process | 4 | 6 |
| the prefetch, reclaiming pages, and the disk's kernel threads | 8 | 8 |
| compilers | 3 | 3 |
| the collector | 2 | 2 |
| **the day, s** | 65 | 49 |
| MB sent; read from the disk | 470; 2,240 | 290; 1,080 |

**We had guessed that the kernel's share was sending.** About half of it is paging. These machines page out what was untouched for a minute and give free pages back to the host, so each page that is read or written anew is dear. No function has 2%. The profiles include a few seconds after each day.

| the same ten machines, one run each | `01b1a1ec8`, no reserve or idle search | `bc78444dd`, defaults | `ff489d51d`, defaults |
| --- | --- | --- | --- |
| the load, s | 1,026 | 984 | 973 |
| days, s | 73, 67, 65 (after a restart, and a first day of 149) | 48, 49, 49 | 48, 44, 46 |
| GB on a disk after the load; after three or four days | 4.85; 5.7 | 3.5; 4.0 | not noted; 4.0 |
| a feed of 400 a second: p50, p99, s | 12, 24 | 2.6, 14.5 | 7.0, 15.4, beside [the servers' warm-up](warm-workers.md#the-servers-warm-up-slowed-a-feed) |

At `bc78444dd`, a day in which the distributor's node was killed took 76 s for 55. The next, the seventh, needed two epochs and 83 s, probably since 5.2 GB on a disk left too little room beside the reserve.

## 160 nodes

**The questions, written before the run.** Do the default settings hold, with the reserve for rebuilds and the idle search on? What do a load, a day, a day with three nodes lost and one slowed, the queries and a feed take once mail has two hops, with one name on 5 million? Does `verify` pass?
Relays begin above 128 nodes, and the tail grows with their number, so no smaller cluster answers that. We can borrow no more than about 160 machines for the time that this takes.

**This is a sixth of the full size,** at the same density: 480 million mentions, days of 16 million, and 300 queries a second. It is one run of `1b6345cf1` with default settings, on seed 770113. Five seeds had two cores.
The machines differed far more than the ten had: their tasks took 0.8 to 2.2 times the median one's CPU. Two were lost for good, unplanned, at the end of the load and in the first day.

| | took | must | the limit |
| --- | --- | --- | --- |
| the load | 2,046 s | 1,200 | 420 |
| the second and third day | 106 and 123 s; 112 and 124 from the first client's first byte | 100 | 14 |
| the first day | two epochs of 115 and 13 s. It then waited four minutes for the part of a lost machine | | |
| the queued expansions of the second and third day | 37 s | | |
| a feed of 1,200 a second for two minutes: p50, p99 | 26 s, 39 s | p99 6 | |
| queries during the days and that wait: the median client's p50, p99 | 30, 138 ms. The client on the slowest node had a p99 of 1,891 | p99 100 | 6 |
| failed queries | none at 14 clients. The 15th sent a third of its own to a lost machine, and a third failed | 0 | |
| a day with three nodes killed, the distributor's among them, and one slowed tenfold | 98.9% of it after about 134 s, and all after 228 | 30 s more | |
| 17 searches a second at sound nodes meanwhile: p50, p99; failed | 56, 478 ms; 0 of 3,383 | 100; 0 | |
| GB on a disk after four days: the median; the fullest | 4.6; 5.2 | | |
| B-cubed precision and recall of all 544 million; of the hot name's 5.7 million | .973, .937; .945, .822 | .97, .92 | |
| the worst false merge | 4,356 of 10,729 mentions, of three true entities | | |
| `verify` | **not run,** for lack of time. Every mention that was sent had exactly one entity | passes | |

**We chose the three so that no two served one shard.** About one random choice in seven would have stopped the epochs, since derived tables have two copies. The successor continued 9 s after its predecessor's death. The last 1.1% came late, we think through the slowed node and a dead one's client. Their first epoch waited some 35 s before it left the slowed node behind.

### The second day

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 6.9 | 6.9 | 6.9 | 0 | 0 | 1 | 13 | 4 | 3 | 17 | 0 | 8 | 54 |  |
| ReadMentions | 1 | 3.0 | 3.7 | 4.7 | 16 | 4 | 14 | 3 | 5 | 1 | 29 | 1 | 10 | 17 | a shared core 1.0 |
| between stages | 24 | 2.6 | 2.6 | 2.6 | 11 | 1 | 2 | 2 | 1 | 1 | 11 | 0 | 7 | 64 |  |
| AdmitMentions+DetectCommonValues | 1 | 0.6 | 0.7 | 1.9 | 30 | 1 | 4 | 2 | 1 | 1 | 14 | 3 | 7 | 37 | a shared core 1.1 |
| SummarizeMentions | 1 | 4.0 | 4.9 | 6.7 | 50 | 3 | 3 | 3 | 1 | 1 | 14 | 0 | 8 | 17 | a shared core 1.9 |
| LookUpKeys | 1 | 2.5 | 3.4 | 4.0 | 37 | 4 | 2 | 2 | 1 | 1 | 18 | 1 | 9 | 26 | a shared core 0.6 |
| RouteMentions+SendRevisions | 1 | 1.4 | 1.9 | 2.3 | 25 | 6 | 2 | 3 | 1 | 1 | 22 | 0 | 11 | 29 | its mail 0.3 |
| InitialClustering | 1 | 6.5 | 8.2 | 10.7 | 50 | 2 | 5 | 2 | 1 | 1 | 15 | 0 | 7 | 18 | a shared core 2.6 |
| Blocking | 3 | 3.8 | 4.9 | 8.8 | 43 | 2 | 2 | 2 | 1 | 0 | 15 | 1 | 7 | 27 | a shared core 3.9 |
| SelectCandidates | 2 | 3.0 | 3.9 | 6.1 | 18 | 8 | 3 | 3 | 1 | 1 | 24 | 1 | 12 | 30 | a shared core 1.7, its host 0.5 |
| ScoreCandidates | 2 | 3.8 | 4.7 | 7.2 | 53 | 1 | 2 | 3 | 1 | 1 | 11 | 0 | 6 | 23 | more work 2.1, a shared core 0.4 |
| FormSuperEntities | 2 | 0.3 | 0.5 | 1.4 | 5 | 3 | 1 | 2 | 1 | 0 | 13 | 0 | 8 | 66 | its host 0.9 |
| SampleSuperEntities | 2 | 1.6 | 2.2 | 4.3 | 37 | 3 | 1 | 2 | 1 | 1 | 14 | 0 | 7 | 34 | a shared core 1.7, its host 0.4 |
| ClaimEntities | 1 | 0.9 | 1.2 | 1.5 | 20 | 1 | 1 | 2 | 1 | 1 | 25 | 11 | 9 | 29 | its host 0.3 |
| ChooseIds | 1 | 0.3 | 0.5 | 1.3 | 12 | 4 | 1 | 2 | 1 | 0 | 14 | 1 | 8 | 55 | its mail 0.8 |
| Blocking+EmitIndexDeltas+LogMentions+ReportMoves | 1 | 6.7 | 8.5 | 10.5 | 38 | 3 | 5 | 2 | 1 | 1 | 22 | 3 | 8 | 18 | a shared core 2.0 |
| UpdateQueryIndex+LogEntities+ReportLists | 1 | 3.7 | 4.6 | 6.2 | 47 | 2 | 4 | 2 | 1 | 1 | 17 | 1 | 6 | 19 | more work 1.6 |
| IndexSharedTerms+NoteFormerIds+WriteDirectory | 1 | 1.0 | 1.5 | 3.9 | 38 | 2 | 3 | 2 | 1 | 0 | 13 | 1 | 6 | 33 | a shared core 2.4 |
| StoreSizes+IndexAllTerms+TrimChangeLog+WriteSegments | 1 | 4.6 | 6.3 | 11.5 | 1 | 3 | 23 | 2 | 9 | 1 | 24 | 0 | 13 | 24 | a shared core 5.2 |
| until the clients saw it | 1 | 2.4 | 2.4 | 2.4 | 0 | 0 | 1 | 7 | 2 | 1 | 11 | 0 | 7 | 70 |  |
| shorter ones | 2 | 0.7 | 1.1 | 1.6 | 15 | 2 | 1 | 2 | 1 | 1 | 17 | 2 | 9 | 50 | a late start 0.4, a shared core 0.2 |
| **all** | 51 | 60.1 | 74.4 | 106.4 | 29 | 2 | 5 | 4 | 2 | 1 | 18 | 1 | 8 | 29 | a shared core 24.8, more work 3.6, its host 2.1 |

### The load

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 263.3 | 263.3 | 263.3 | 0 | 0 | 10 | 5 | 2 | 33 | 9 | 0 | 4 | 37 |  |
| ReadMentions | 11 | 99.3 | 123.7 | 166.3 | 13 | 5 | 8 | 9 | 8 | 3 | 23 | 0 | 12 | 19 | a shared core 36.6, a late start 3.2, its host 2.8 |
| between stages | 228 | 55.5 | 55.5 | 55.5 | 5 | 1 | 1 | 2 | 1 | 1 | 9 | 0 | 6 | 73 |  |
| AdmitMentions+DetectCommonValues | 13 | 13.4 | 19.6 | 38.0 | 26 | 0 | 8 | 9 | 4 | 3 | 15 | 1 | 8 | 25 | a shared core 18.3, its host 0.2 |
| replaying a node's shards | 6 | 29.3 | 44.4 | 50.7 | 1 | 1 | 1 | 1 | 1 | 1 | 9 | 0 | 7 | 79 | its host 2.7, a late start 2.1, a shared core 1.6 |
| SummarizeMentions+SendRevisions | 11 | 117.3 | 142.1 | 173.2 | 43 | 2 | 5 | 6 | 3 | 2 | 16 | 0 | 9 | 14 | a shared core 24.6, more work 3.3, a slow machine 3.2 |
| InitialClustering | 13 | 108.5 | 133.2 | 171.7 | 47 | 4 | 6 | 1 | 1 | 1 | 16 | 0 | 9 | 16 | a shared core 16.9, more work 10.9, a slow machine 6.3 |
| Blocking | 26 | 76.2 | 94.0 | 130.7 | 43 | 4 | 5 | 1 | 1 | 0 | 16 | 0 | 8 | 21 | a shared core 21.3, its host 11.0, more work 4.3 |
| SelectCandidates | 15 | 86.2 | 107.0 | 148.5 | 17 | 10 | 6 | 1 | 1 | 1 | 27 | 0 | 15 | 23 | a shared core 29.2, its host 12.3 |
| ScoreCandidates | 15 | 56.7 | 70.7 | 97.3 | 58 | 1 | 4 | 1 | 1 | 0 | 10 | 0 | 5 | 19 | more work 15.4, a shared core 7.3, its host 3.6 |
| SampleSuperEntities | 14 | 56.9 | 72.1 | 95.1 | 47 | 4 | 4 | 1 | 1 | 0 | 15 | 0 | 9 | 19 | its host 10.4, a shared core 7.3, more work 5.1 |
| UpdateQueryIndex+LogEntities+ReportLists | 8 | 31.1 | 40.7 | 58.1 | 47 | 3 | 9 | 1 | 1 | 1 | 12 | 0 | 6 | 21 | a shared core 8.7, more work 8.7 |
| StoreSizes+IndexAllTerms+TrimChangeLog+WriteSegments | 11 | 101.0 | 133.9 | 193.5 | 1 | 3 | 26 | 1 | 9 | 1 | 22 | 0 | 13 | 24 | a shared core 59.6 |
| between epochs | 13 | 51.6 | 51.6 | 51.6 | 0 | 1 | 1 | 7 | 3 | 2 | 11 | 0 | 7 | 69 |  |
| Blocking+EmitIndexDeltas+LogMentions+ReportMoves | 11 | 114.2 | 141.0 | 188.7 | 47 | 4 | 4 | 1 | 1 | 1 | 17 | 1 | 9 | 16 | a shared core 24.8, more work 17.1, a slow machine 5.8 |
| Discard+Discard+UpdateQueryIndex+LogEntities+RecordOrigins+NoteCorrections | 3 | 15.6 | 19.8 | 31.7 | 50 | 2 | 4 | 1 | 1 | 0 | 14 | 1 | 7 | 20 | more work 11.9 |
| shorter ones | 86 | 59.7 | 82.7 | 132.2 | 24 | 3 | 7 | 1 | 1 | 1 | 14 | 1 | 7 | 40 | a shared core 18.7, its host 16.3, more work 7.7 |
| **all** | 485 | 1335.7 | 1595.2 | 2046.0 | 25 | 3 | 8 | 3 | 2 | 6 | 16 | 0 | 8 | 28 | a shared core 274.9, more work 84.4, its host 63.5 |

### 1,000 and 2,000 nodes, simulated

A discrete-event model of uneven nodes and barriers was given the second day's stages, each with its median node's time. We tried three levels of noise, with three seeds each. The two that give this run's days, 108 and 124 s on 160 nodes, give **124 and 156 s on 1,000 nodes, and 133 and 161 s on 2,000.** These are not measurements.

### What stands in the way

1. **Waiting for the slowest machine.** Ten like machines take 46 s for a day of 90,000 mentions each. Here half of the nodes need 60 s for 100,000, and the last 46 s more. A third of the time until the 90% is idle as well. One node was last in 11 of a day's stages, and kept up to four shards throughout: it was too slow to keep up, and not slow enough to be left out. `Blocking`, `SelectCandidates` and `WriteSegments` lent no task at all.
2. **A feed's epoch takes 8 to 17 s,** against 1.3 s on ten nodes, with about as few mentions for each. We have not taken that apart. Its 17 or more barriers each wait for the slowest of 160.
3. **The load's epochs grew from 143 to 200 s,** against 70 on ten nodes. Its first stage came after 250 s, and its first epoch took 169 s on cold code.
4. **The kernel, the network and the host** still have as much of a core as the tasks.
5. **A slow first seed stopped the founding.** One machine took over a minute to start a JVM, and the other voters waited for it until we replaced it.

**A wrong guess.** We had expected the gain of ten nodes to carry over. It was in work, and the tail is not work.

## 64 nodes, to mend the tail

**The question, written before the run.** Do the mends for slow machines and for a feed shorten a day and a feed's epoch? Only uneven machines with shared cores show that, and ten were too alike. We keep one cluster of 64, and run each build on the same machines. Each is built with relays from 32 nodes on, so that mail has two hops, as in a large cluster.

Each node had 2.5 million mentions, and a day 100,000 (seed 41877). Four clients asked 50 queries a second each. The load took 1,169 s. Each later build followed a restart of all nodes.

| in this order | days, s | a feed of 1,200 a second: the four clients' p99, s |
| --- | --- | --- |
| `2cb2c6cc0`, right after the load | 66, 59 | 5.3 to 6.1 |
| `114a1fbcc`, with [light mail in the orders](a-feed-on-160-nodes.md) | 127, 79, 74 | 4.3 to 5.2 |
| `2cb2c6cc0` again | 158, 80 | |
| `3927f478c`, with [the mends for the last node](the-last-node.md#measured-on-real-machines) | 192, 237 | |

**This did not answer the question on days.** The last build ran on the eleventh and twelfth day, when the corpus had grown by 44% and the disks were nearly full. Ingest then held part of each day back, and a day took three epochs and merges.
**A wrong guess** was that a restart costs only the first day. In the fourth epoch after one, compilers still took half as much again of the core. A fair trial needs a new load for each build.

## 500 nodes

**The questions, written before the run.** Do the mends for slow machines, for a feed and for queries hold on hundreds of machines, with default settings, 2,000 queries a second and one name on 5 million? What does a day with three lost nodes cost there? Does `verify` pass?

**This is half of the full size,** since we could borrow no more than 500 machines. It has the same density: 1.5 billion mentions, and days of 50 million.
It is one run of `3b036a3b8` with default settings, on seed 902417. The five seeds had four cores, and the ten gateways that were asked had three. The machines' tasks took 0.74 to 1.83 times the median one's CPU. None was lost.

| | took | must | the limit |
| --- | --- | --- | --- |
| the load | 2,245 s, of which a deadlock cost 361 | 1,200 | 420 |
| the first and second day | 92 and 109 s | 100 | 14 |
| their queued expansions | 31 s | | |
| the third day's rest, after the feed | an epoch of 91 s | | |
| a day with three nodes killed, the distributor's among them, and one slowed tenfold | 254 s | 30 s more | |
| 2,000 queries a second during the two days: the eight clients' p50; p99; failed | 22 to 26 ms; 60 to 96 ms; 0 of 399,000 | p99 100; 0 | 6 |
| the same in the day with faults | 20 to 24 ms; 55 to 64 ms; 0 of 507,000 | | |
| the same during the feed | 23 to 28 ms; 60 to 76 ms at seven clients; **303 of 254,000 failed,** all at the eighth | | |
| a feed of 1,200 a second for two minutes: p50, p99 | 4.6 s, 8.5 s | p99 6 | |
| GB on a disk after four days: the median; the fullest | 4.8; 5.6 | | |
| B-cubed precision and recall of all 1.7 billion; of the hot name's 5.7 million | .974, .930; .951, .816 | .97, .92 | |
| the worst false merge, which we did not look into | 2,221 of 2,238 mentions, of 1,760 true entities | | |
| `verify`, with the three nodes still dead | passed, in 13 minutes | passes | |

The failed queries went to one gateway, at the feed's start. One of its connections timed out after 8 s just then, so we take it for that machine's network, but have not shown it. Some queries also failed in the 45 s of warm-up after the load, which the table leaves out.

**The brief's three failures,** in the two days:

- **Skew.** The longest task of each stage, summed, took 4.3 times the mean one's wall time. That includes slow machines. In `WriteSegments` it was 8.7 times.
- **Reshuffling.** A day moved 4.8 million mentions, which is 0.32% of the base, and 0.10 for each new one.
- **Waste.** 86.6% of the proposals were rejected. Within stages, the workers waited at barriers for 55% of the time.

**The distributor deadlocked in the load's fourth epoch,** and kept its post. [The checker had found that](checks-of-0.4.0.md#a-deadlock-of-the-distributor) as the run began. We gave the seeds the mended class of `a5ba579fc`, and killed their distributors. The epoch began again, and a short one followed. A deadlocked distributor now exits.

### The first day

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 12.0 | 12.0 | 12.0 | 1 | 0 | 1 | 10 | 3 | 4 | 13 | 0 | 3 | 63 |  |
| ReadMentions | 1 | 2.7 | 3.5 | 4.5 | 16 | 7 | 15 | 3 | 5 | 0 | 24 | 1 | 7 | 21 | more work 0.9 |
| between stages | 24 | 2.5 | 2.5 | 2.5 | 7 | 1 | 1 | 2 | 1 | 0 | 9 | 0 | 3 | 74 |  |
| AdmitMentions+DetectCommonValues | 1 | 0.5 | 0.6 | 1.2 | 29 | 1 | 4 | 2 | 1 | 0 | 11 | 3 | 3 | 46 | a shared core 0.6 |
| SummarizeMentions | 1 | 4.3 | 5.4 | 6.7 | 43 | 4 | 6 | 3 | 1 | 0 | 13 | 0 | 5 | 25 | a shared core 1.3 |
| LookUpKeys | 1 | 2.1 | 2.6 | 3.5 | 45 | 5 | 2 | 2 | 1 | 0 | 17 | 0 | 6 | 21 | a shared core 0.9 |
| RouteMentions+SendRevisions | 1 | 1.4 | 1.9 | 2.5 | 32 | 6 | 3 | 2 | 1 | 0 | 19 | 0 | 6 | 30 | a shared core 0.6 |
| InitialClustering | 1 | 6.1 | 7.4 | 9.3 | 52 | 2 | 9 | 2 | 1 | 1 | 13 | 0 | 5 | 16 | more work 1.9 |
| Blocking | 3 | 3.2 | 4.3 | 6.8 | 45 | 2 | 3 | 2 | 1 | 0 | 12 | 0 | 4 | 30 | a shared core 1.5, its host 1.0 |
| SelectCandidates | 2 | 2.8 | 3.5 | 5.1 | 21 | 8 | 5 | 3 | 1 | 0 | 24 | 0 | 9 | 29 | a shared core 1.6 |
| ScoreCandidates | 2 | 3.2 | 4.1 | 5.5 | 55 | 1 | 2 | 2 | 1 | 0 | 10 | 0 | 3 | 24 | a shared core 1.4 |
| SampleSuperEntities | 2 | 1.2 | 1.6 | 2.4 | 44 | 4 | 2 | 2 | 1 | 0 | 12 | 0 | 4 | 31 | a shared core 0.6, more work 0.2 |
| ClaimEntities | 1 | 0.7 | 0.9 | 1.9 | 19 | 2 | 1 | 2 | 1 | 0 | 24 | 11 | 4 | 35 | its host 1.0 |
| Blocking+EmitIndexDeltas+LogMentions+ReportMoves | 1 | 5.6 | 7.1 | 8.6 | 41 | 3 | 6 | 2 | 1 | 1 | 21 | 3 | 5 | 17 | a shared core 1.5 |
| UpdateQueryIndex+LogEntities+ReportLists | 1 | 3.3 | 4.0 | 5.4 | 50 | 2 | 5 | 2 | 1 | 0 | 15 | 1 | 3 | 19 | more work 1.3 |
| IndexSharedTerms+NoteFormerIds+WriteDirectory | 1 | 1.0 | 1.3 | 2.6 | 40 | 3 | 3 | 2 | 1 | 1 | 12 | 1 | 3 | 34 | its host 1.2 |
| StoreSizes+IndexAllTerms+TrimChangeLog+WriteSegments | 1 | 4.0 | 5.1 | 8.0 | 2 | 3 | 27 | 2 | 10 | 0 | 24 | 0 | 11 | 21 | a shared core 2.9 |
| shorter ones | 6 | 1.6 | 2.2 | 3.5 | 10 | 3 | 2 | 6 | 1 | 2 | 12 | 1 | 3 | 60 | its host 0.6, polling 0.2, waiting 0.2 |
| **all** | 51 | 58.3 | 70.2 | 92.0 | 29 | 3 | 6 | 4 | 2 | 1 | 16 | 1 | 5 | 33 | a shared core 13.0, more work 4.4, its host 3.8 |
| meanwhile: sending | 1 | 7.7 | 8.8 | 10.6 | 2 | 0 | 1 | 13 | 4 | 5 | 15 | 0 | 4 | 56 |  1.8 |

The second day's 17 s more are mostly two slow nodes that left the pass, and whose shards were replayed for 10 s.

### The day with faults

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 9.1 | 9.1 | 9.1 | 0 | 0 | 1 | 12 | 5 | 8 | 15 | 0 | 3 | 56 |  |
| ReadMentions | 2 | 6.0 | 6.7 | 10.1 | 9 | 8 | 15 | 2 | 4 | 1 | 25 | 1 | 7 | 28 | a shared core 2.6, its mail 0.8 |
| between stages | 37 | 10.4 | 10.4 | 10.4 | 2 | 1 | 1 | 2 | 2 | 1 | 8 | 0 | 2 | 81 |  |
| SummarizeMentions | 2 | 3.5 | 4.7 | 10.7 | 47 | 5 | 2 | 2 | 2 | 1 | 14 | 0 | 5 | 23 | a shared core 4.0, more work 1.9 |
| LookUpKeys | 2 | 2.3 | 3.1 | 4.9 | 42 | 4 | 1 | 2 | 2 | 1 | 17 | 0 | 6 | 24 | a shared core 1.8 |
| RouteMentions+SendRevisions | 2 | 1.4 | 1.9 | 3.3 | 25 | 6 | 2 | 2 | 2 | 1 | 19 | 0 | 6 | 36 | a shared core 1.2, more work 0.3 |
| InitialClustering | 2 | 7.2 | 9.0 | 15.5 | 47 | 3 | 4 | 2 | 2 | 1 | 15 | 0 | 5 | 21 | a shared core 4.0, more work 2.5 |
| between epochs | 1 | 15.1 | 15.1 | 15.1 | 0 | 0 | 1 | 3 | 2 | 1 | 8 | 0 | 3 | 82 |  |
| Blocking | 3 | 3.7 | 5.3 | 10.9 | 41 | 2 | 2 | 2 | 2 | 1 | 13 | 1 | 3 | 32 | a shared core 3.8, its host 1.8 |
| SelectCandidates | 3 | 4.7 | 6.4 | 10.3 | 12 | 9 | 3 | 2 | 2 | 1 | 25 | 1 | 7 | 37 | a shared core 2.9, its mail 1.0 |
| replaying a node's shards | 3 | 54.8 | 66.7 | 71.0 | 0 | 0 | 0 | 2 | 2 | 0 | 7 | 0 | 2 | 85 | a late start 3.2, a shared core 1.1 |
| ScoreCandidates | 2 | 3.6 | 5.0 | 7.7 | 50 | 1 | 2 | 2 | 2 | 0 | 11 | 1 | 3 | 27 | more work 1.7, a shared core 1.0 |
| SampleSuperEntities | 2 | 1.4 | 2.0 | 5.2 | 39 | 3 | 2 | 2 | 2 | 0 | 12 | 0 | 3 | 37 | its host 2.9, a shared core 0.3 |
| Blocking+StoreRenamed | 2 | 0.3 | 0.6 | 3.3 | 16 | 1 | 1 | 2 | 2 | 1 | 12 | 3 | 3 | 60 | its host 2.3, a late start 0.4 |
| Blocking+EmitIndexDeltas+LogMentions+ReportMoves | 1 | 10.5 | 11.5 | 16.0 | 27 | 4 | 5 | 2 | 2 | 1 | 20 | 2 | 5 | 33 | waiting 4.5 |
| UpdateQueryIndex+LogEntities+ReportLists | 2 | 4.2 | 6.4 | 13.4 | 35 | 3 | 4 | 2 | 4 | 1 | 17 | 1 | 4 | 29 | a shared core 4.9, more work 2.1 |
| IndexSharedTerms+NoteFormerIds+WriteDirectory | 1 | 1.1 | 2.1 | 15.2 | 29 | 2 | 2 | 2 | 3 | 0 | 14 | 1 | 3 | 42 | a shared core 13.1 |
| StoreSizes+IndexAllTerms+TrimChangeLog+WriteSegments | 1 | 3.9 | 5.4 | 12.6 | 2 | 3 | 26 | 2 | 10 | 0 | 22 | 0 | 10 | 26 | waiting 7.2 |
| shorter ones | 10 | 4.4 | 5.7 | 9.3 | 10 | 2 | 1 | 3 | 2 | 1 | 14 | 3 | 3 | 62 | a shared core 1.5, its host 1.3, its mail 0.5 |
| **all** | 79 | 147.8 | 177.0 | 253.9 | 12 | 2 | 3 | 3 | 2 | 1 | 12 | 1 | 4 | 61 | a shared core 42.4, waiting 11.7, more work 8.4 |
| meanwhile: sending | 1 | 5.3 | 6.3 | 11.5 | 0 | 0 | 0 | 17 | 6 | 11 | 17 | 1 | 4 | 44 |  5.2 |

We picked the two other victims by number, without looking at their shards. The successor was elected after 8 s, and continued with all seven stages 18 s later. Then two nodes that we had not touched were left out as slow. **One left in stage 22, and all nodes waited 61 s for the replay of its six shards,** since the node that we had slowed was given some of them. It then held up the next stage for 15 s too. No query failed.

### The load

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 163.2 | 163.2 | 163.2 | 0 | 1 | 6 | 6 | 2 | 48 | 9 | 0 | 3 | 26 |  |
| ReadMentions | 14 | 96.2 | 120.6 | 150.0 | 14 | 5 | 9 | 8 | 8 | 3 | 22 | 0 | 9 | 22 | a shared core 24.2, a late start 3.4, more work 1.8 |
| between stages | 309 | 30.1 | 30.1 | 30.1 | 5 | 1 | 2 | 2 | 1 | 2 | 8 | 0 | 2 | 76 |  |
| AdmitMentions+DetectCommonValues | 13 | 12.2 | 17.5 | 34.7 | 29 | 1 | 9 | 8 | 3 | 3 | 13 | 2 | 4 | 29 | a shared core 15.6, its host 1.6 |
| SummarizeMentions+SendRevisions | 14 | 112.5 | 140.8 | 186.2 | 43 | 3 | 5 | 7 | 3 | 2 | 16 | 0 | 7 | 14 | a shared core 39.2, more work 6.2 |
| InitialClustering | 17 | 124.2 | 156.2 | 201.5 | 47 | 3 | 5 | 3 | 2 | 1 | 16 | 1 | 7 | 15 | a shared core 27.1, more work 15.3, its host 2.9 |
| Blocking | 35 | 87.0 | 109.8 | 173.0 | 44 | 4 | 5 | 1 | 1 | 0 | 15 | 0 | 6 | 24 | a shared core 32.2, its host 20.0, more work 10.8 |
| SelectCandidates | 21 | 87.3 | 107.7 | 166.3 | 21 | 9 | 7 | 1 | 1 | 0 | 26 | 0 | 11 | 23 | a shared core 57.5, its host 0.7, a late start 0.2 |
| ScoreCandidates | 20 | 61.6 | 77.2 | 113.0 | 60 | 1 | 4 | 1 | 1 | 0 | 9 | 0 | 3 | 20 | more work 20.5, a shared core 8.4, its host 6.6 |
| SampleSuperEntities | 20 | 63.1 | 80.0 | 110.5 | 50 | 4 | 5 | 1 | 1 | 0 | 15 | 0 | 6 | 18 | more work 19.3, its host 6.3, a shared core 4.6 |
| StoreSizes+IndexAllTerms+TrimChangeLog+WriteSegments | 13 | 90.3 | 111.7 | 161.4 | 2 | 3 | 30 | 1 | 10 | 0 | 22 | 0 | 10 | 21 | a shared core 48.7, more work 0.9 |
| between epochs | 24 | 288.0 | 288.0 | 288.0 | 0 | 0 | 1 | 1 | 1 | 0 | 7 | 0 | 2 | 87 |  |
| Blocking+EmitIndexDeltas+LogMentions+ReportMoves | 11 | 92.0 | 112.9 | 149.7 | 50 | 4 | 4 | 1 | 1 | 0 | 16 | 1 | 7 | 16 | a shared core 21.8, more work 15.0 |
| Discard+Discard+UpdateQueryIndex+LogEntities+RecordOrigins+NoteCorrections | 8 | 29.2 | 37.8 | 69.7 | 51 | 3 | 6 | 1 | 1 | 0 | 12 | 1 | 3 | 23 | more work 11.2, its host 11.1, a shared core 9.6 |
| IndexSharedTerms | 12 | 10.2 | 14.5 | 27.9 | 40 | 3 | 4 | 1 | 1 | 0 | 12 | 0 | 4 | 35 | more work 6.0, a shared core 4.9, its host 2.3 |
| shorter ones | 137 | 100.8 | 138.8 | 219.9 | 29 | 3 | 7 | 1 | 1 | 1 | 13 | 1 | 4 | 39 | a shared core 38.2, its host 24.5, more work 10.4 |
| **all** | 669 | 1447.8 | 1706.7 | 2244.8 | 26 | 3 | 6 | 3 | 2 | 5 | 14 | 0 | 6 | 34 | a shared core 332.1, more work 117.5, its host 76.0 |
| meanwhile: sending | 1 | 1957.1 | 2092.1 | 2096.4 | 20 | 3 | 5 | 3 | 2 | 4 | 13 | 0 | 5 | 45 |  4.2 |

The deadlock is in "between epochs", and in the stages that ran twice.

### A split and a loss of power

After the check, ten gateways took 200 mentions a second. 33 nodes were cut off for about 30 s, with the distributor's and two of those gateways, which acknowledged nothing meanwhile. The other eight refused no request. Half a minute after the split, all nodes lost power, and all 500 were started at once.

**All 13,575 acknowledged mentions were there afterwards, but the cluster did not return by itself.** That breaks P96. When a seed had been killed, a slow machine with one core had taken its place as a voter. After a loss of power each voter [waits to hear from all others](../docs/operations.md#a-voter-waits), and four of them never heard this one.
Every process of every node asks the voters for their status, gives up after a second, and connects again. That voter had 12,000 open connections on its status port, and had run out of files. The voters' own questions stood in the same queue.
After five minutes we paused the other nodes with one core. The voters formed a quorum within 15 s. We let the nodes go on, the seeds served at once, and 75 s later a snapshot had all mentions.

[It has since been mended](a-quorum-under-a-crowd.md). `waiting-nodes-flood-a-slow-voter` counts the connections on five nodes, which would then have been about 1,700 a second on 500.
[On 32 nodes](#faults) the same test passed, with voters of two cores.

### 1,000 and 2,000 nodes, simulated

The same model was given the first day's stages. Three levels of noise give 93 to 100 s on 500 nodes, **96 to 102 s on 1,000, and 102 to 106 s on 2,000,** each the mean of three seeds. These are not measurements, and the model drops no slow node.
Fitted to the 160 nodes, it had given 124 to 156 s on 1,000. So the machines that one gets matter more than their number. We cannot say how much of the gain since then is the mends', and how much these machines'.

### What stands in the way

1. **The median node alone needs 58 s,** so no cure for the tail reaches 50. Tasks have 29% of its core, and the kernel, the network and the host 22%. The first 8 to 12 s pass before any stage, since a day is not read while it arrives.
2. **The tail: 34 to 47 s** from the median node to the last, summed over 22 barriers. Other nodes are last in each stage, because their hosts or their other work take the core in bursts. Nothing runs beside a barrier.
3. **Leaving a slow node behind late in a pass can cost more than the node does.** Replays took 10 s of the second day, and 71 s of the one with faults. `StragglerPolicy` prices a move at one mean shard's work on a usual node, and does not ask who would replay it. That is the largest cause of this day's miss. It is not mended: the price should follow the speed of the nodes that would take the shards.
4. **A successor needs 26 s** from its predecessor's death until it continues.
5. **A feed's epochs take 1.7 to 4 s,** and a mention waits for up to two. The slowest came in its first half minute.
6. **The load** is eleven epochs that each wait like a day, after 163 s in which the clients make up and sort their parts.

## 140 nodes, after the speed work of 0.5.0

[The questions](a-dozen-real-nodes.md#the-questions-written-before-the-runs) came first. It is one run of `89222ef89` with default settings: 420 million mentions (seed 70111), and days of 12.6 million. The five seeds had three cores. Seven clients asked 50 queries a second each.
The machines' tasks took 0.65 to 2.88 times the median one's CPU. We did not run `verify`.

| | took | [160 nodes](#160-nodes), on other machines | the limit |
| --- | --- | --- | --- |
| the load | 1,463 s | 2,045 | 420 |
| three days, with their expansions | 82, 79, 87 s | 112, 124, without them | 14 |
| the clients' p50; p99; failed | 18 to 23 ms; 79 to 105 ms; none | | |
| a fourth day, with faults and on nearly full disks | 207 s | | |

### The second day

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 2.7 | 2.7 | 2.7 | 0 | 0 | 3 | 19 | 7 | 8 | 26 | 1 | 4 | 32 |  |
| ReadMentions | 1 | 1.5 | 2.3 | 3.2 | 11 | 3 | 19 | 7 | 5 | 2 | 35 | 2 | 6 | 11 | a late start 0.8 |
| ReadLateMentions | 1 | 1.0 | 1.4 | 2.2 | 42 | 4 | 8 | 3 | 5 | 1 | 19 | 0 | 5 | 11 | a shared core 0.8 |
| ReleaseMail+AdmitMentions+DetectCommonValues | 1 | 0.5 | 0.8 | 1.0 | 65 | 0 | 12 | 3 | 1 | 1 | 11 | 1 | 2 | 3 | a shared core 0.2 |
| SummarizeMentions | 1 | 1.5 | 2.9 | 5.6 | 52 | 3 | 5 | 3 | 1 | 1 | 15 | 0 | 6 | 14 | a shared core 2.7 |
| LookUpKeys | 1 | 1.5 | 2.2 | 3.0 | 38 | 4 | 2 | 3 | 1 | 1 | 19 | 1 | 5 | 26 | a shared core 0.8 |
| RouteMentions+SendRevisions | 1 | 1.2 | 1.7 | 2.5 | 33 | 4 | 2 | 3 | 1 | 1 | 22 | 3 | 4 | 28 | a shared core 0.8 |
| InitialClustering | 2 | 4.7 | 6.5 | 9.0 | 46 | 2 | 5 | 3 | 1 | 1 | 15 | 0 | 4 | 22 | a shared core 2.6 |
| Blocking | 3 | 3.0 | 4.3 | 5.8 | 37 | 2 | 2 | 3 | 1 | 1 | 17 | 2 | 2 | 33 | a shared core 1.5 |
| SelectCandidates | 2 | 2.7 | 3.6 | 4.8 | 17 | 6 | 3 | 3 | 2 | 1 | 27 | 3 | 6 | 34 | a shared core 0.7, its mail 0.5 |
| ScoreCandidates+SendExpansions | 2 | 3.4 | 4.5 | 5.4 | 47 | 1 | 2 | 3 | 1 | 1 | 14 | 3 | 2 | 27 | more work 0.6, a shared core 0.3 |
| SampleSuperEntities | 2 | 1.2 | 2.2 | 3.5 | 30 | 2 | 12 | 3 | 1 | 1 | 26 | 3 | 2 | 20 | more work 1.3 |
| Blocking+EmitIndexDeltas+LogMentions+ReportMoves | 1 | 2.6 | 4.3 | 7.1 | 27 | 4 | 7 | 3 | 6 | 1 | 30 | 4 | 8 | 11 | a shared core 2.8 |
| UpdateQueryIndex+LogEntities+ReportLists | 1 | 3.2 | 4.6 | 6.2 | 36 | 2 | 5 | 3 | 3 | 1 | 20 | 1 | 4 | 25 | a shared core 1.6 |
| IndexSharedTerms+NoteFormerIds+WriteDirectory | 1 | 1.2 | 1.5 | 2.7 | 42 | 1 | 2 | 3 | 2 | 1 | 16 | 2 | 3 | 29 | a shared core 1.1 |
| StoreSizes+IndexAllTerms+TrimChangeLog+WriteSegments | 1 | 5.4 | 7.6 | 10.0 | 1 | 2 | 25 | 3 | 9 | 1 | 26 | 0 | 9 | 25 | a shared core 2.4 |
| shorter ones | 35 | 2.1 | 2.9 | 3.9 | 19 | 2 | 3 | 5 | 2 | 1 | 18 | 3 | 1 | 45 | a shared core 0.7, waiting 0.1, polling 0.1 |
| **all** | 57 | 39.6 | 55.9 | 78.5 | 29 | 2 | 8 | 4 | 3 | 1 | 21 | 2 | 5 | 24 | a shared core 19.0, more work 1.9, a late start 0.9 |
| meanwhile: sending | 1 | 3.2 | 4.0 | 4.4 | 5 | 1 | 8 | 16 | 7 | 6 | 28 | 1 | 5 | 24 |  0.5 |

Against the 500 nodes, the first stage begins after 2.7 s for 12.0, and the median node needs 40 s for 58. The tail, from the median node to the last, is 39 s for 34: these machines were more uneven. Whether the loss of lending is part of that, this run cannot say.

### The day with faults

The distributor's node and two that were drawn at random were killed 20 s after the summaries. A fourth, a seed, ran for a tenth of the time.

- The slow node left 5 s after it was slowed, and its replay took 2 s. One sound node left in stage 22, which cost 9.5 s. All replays took 13 s, where they took 71 on 500 nodes.
- The successor was elected after 4 s, and went on with all 12 stages after 13 s, where it was 26.
- No query failed.
- **The disks had room for only three quarters of the day.** That epoch was published after 108 s, which is 26 s more than a calm day with a third more mentions. The rest took three more epochs and 99 s.

So the faults cost at least 26 s, and by proportion about 45. The must of 30 is not shown to be met.

### What stands in the way

1. **The page cache.** A node read 3.7, 5.4 and 6.9 GB in the three days, for 90,000 new mentions. [On a dozen nodes](a-dozen-real-nodes.md#what-stands-in-the-way) that grows with the corpus, and the day with it.
2. **The disk.** Three copies and three days' retained files fill 8 GiB so far that a fourth day in a row is held back. A run at the full size has to pause for the retention before it, or have larger disks.
3. **The tail,** which is half of the day. In most stages the last node's tasks shared its core with its own mail, copies and paging.
4. **Bytes.** A node sent 450 to 620 MB a day. [No encoding pays](bytes-of-a-day.md).
