# Three log writers, and one transaction for a mark

## The problem

On 1,000 nodes every node is a gateway, and 460 small requests a second each find their gateway alone. Each cost ZooKeeper three transactions: a read of the newest epoch,
the stream's position, and a barrier to see that on three disks. Tickets play no part for mentions. Each gateway also had a stream, and so a line in every cut and outline.
The bookies' marks cost three transactions each, and an idle bookie one at every look.

## Options

| | |
| --- | --- |
| No position in ZooKeeper: a cut asks the gateways | A silent gateway would delay every epoch, and its ledger would have to be recovered on the word of bookies that may have old disks. See [where the end of the log is kept](cutting-the-log.md). Not built |
| About 32 writers that commit at once | At 14 requests a second each, hardly any two would share a commit. Not built |
| Pace every stream | A client that sends one request after another would be held to 16 a second. Not built |
| **Three writers that commit every 60 ms, for quiet gateways only** | At most 50 transactions a second and three streams, however many such gateways there are |

So a request is still acknowledged only after a znode has its position. What changes is how many share it. The promises rest on the same code as before,
and a gateway whose writer fails uses its own stream. A gateway with large requests, or over ten a second, still costs a transaction for each group that it commits.

The barrier is now the last part of the position's own transaction. That is the old protocol with nothing between its two writes. Likewise a mark is replaced in one transaction,
which is also its round of the quorum: a tree that lacks the mark refuses it, and the old steps follow. A bookie confirms a look only if something seems absent or changed.

A cut already read the streams 256 to a request, so nothing was changed there.

## Measured

`LogForwarderTest` simulates 1,000 gateways with 460 requests a second: 3 streams, and under 55 commits a second.

`bench/small-epochs/run`, with three nodes on three cores of a busy machine, no idle search, and 600 requests in 60 s. **Each column is one run, and the times are mostly the machine's.**
With three nodes every gateway is a writer, so these runs show nothing of the forwarding. The later build also has the voters' registers, which removed the reads, and other work on the workers.

| | `5c77558f` | `8b743b13` | with `segment-store=replicas` | the same |
| --- | --- | --- | --- | --- |
| shards; mentions a second | 1,024; 100 | 1,024; 100 | 1,024; 100 | 4,000; 10 |
| seconds counted; epochs | 126; 4 | 110; 5 | 100; 8 | 120; 4 |
| transactions: positions | 602 | 603 | 603 | 602 |
| barriers | 682 | 15 | 33 | 30 |
| marks, and rounds of bookies and listings | 171 | 71 | 31 | 17 |
| reads of the pointer | 16,394 | 15 | 25 | 12 |
| making ledgers | 21,795 | 28,008 | 6 | 5 |
| **all, a second** | **316** | **262** | **9.3** | **7.0** |
| KB in all | 5,267 | 5,699 | 552 | 569 |
| KB of manifest an epoch | 119 | 59 | 56 | 118 |
| an epoch, s | 18 to 25 | 13 to 19 | 7 to 10 | 18 to 32 |
| acknowledged to found, p99 in s | 49 | 34 | 20 | 60 |

These stacks have few entries, so [pages](manifests-in-pages.md) save little here.

**The idle search does delay a feed.** With it, on 48 shards and 300,000 mentions at `5c77558f`, the one epoch that began with a slice took 24.7 s, and the other 46 took 1.1 to 5.5 s.
The p50 was 4.2 s and the p99 30 s. A build shared the cores then, and the same slice took 8.5 s later. It held the whole corpus, since a slice is sized for each shard and these cores had 16 each.
We have not changed that.
