# A hot name in the query index, and fewer bytes for a load

**The problem.** [On 500 nodes](the-full-size.md#the-load) a load of 3 million mentions a node took 37 minutes, and the check after it 8. Two of eleven epochs were done again in halves.
Unless it says otherwise, a figure below is of one run on four cores of a busy 32-core VM, and times are CPU times.

## Where the time went

From that run's records, for a mention on a usual node. Two nodes were read for this.

| | µs |
| --- | --- |
| the worker | 210 |
| the machine outside our processes, mostly its tunnel: 5.6 KB sent, at about 18 ns a byte | 105 |
| the bookie and the gateway | 40 |
| idle, waiting for slower nodes | 245 |

The roofline is about 18. Mail was 2,070 bytes a mention, and each byte took two hops. A third of it was the copies of entities that are sent to be scored.
The worker's profile on 64 real nodes is flat: no stage has more than 12%.

## The hot name

The log names shard 388 in most epochs, with three to five times the CPU of the others in `UpdateQueryIndexStage`. That stage had each mention's terms in the mail, and again decoded, and again as rows.

| option | |
| --- | --- |
| Divide every name's list, as those of values are | Not built. Each search would ask eight times the shards, and a task would still grow with an eighth of the name |
| Divide only the lists that have grown large | Not built. All senders and readers must agree on which those are, and a list's index of terms has to be made anew from the profiles when it is divided. On the 500 the hot task seldom ended its stage, so this would have saved no time |
| **The entity's home sends its terms, once** | It did so already for an entity with several names. A name's postings now carry no terms, and the two halves of the work are in different stages |
| **A limit to the postings that a pass sends to one list** | One for each 512 bytes of a task's budget. Other mentions wait, as moved ones did already, for passes that run only the index. It holds for the lists of values too |

We loaded 400,000 mentions into `serve` with 32 shards, half of them with one name, and patched both builds to give a task 80 MB.

| | the largest task of the index | the epoch | the service's CPU |
| --- | --- | --- | --- |
| `a6152dde` | over 80 MB | done again in halves, 89 s | 116 s |
| now | 36 MB, and 42 in the next stage | one further pass of the index, 44 s | 75 s |

That is about 190 bytes a posting. A node of 4 GiB takes 740,000 in a pass, and the full size brings at most 510,000.
**A list is still on one shard.** No task grows past the limit, but the number of passes grows with the name. The removals of revised and erased mentions are not postponed, so a flood of those is still taken in halves.

## Fewer copies to score

We logged every scored pair of two loads of ten sorted epochs: an ordinary million, and 1.08 million cut from 600 million by `bench/vast/Cut.java`.
Pairs that share one key are 68 to 70% of all, and give a tenth of the edges that are followed. Pairs that each have an initial of their own and differ in a date or identifier have 6 to 16% of the bytes, and give a five-hundredth.

| the ordinary million, inference alone | scored pairs a mention | their bytes | B-cubed recall |
| --- | --- | --- | --- |
| before | 1.11 | 290 | .9609 |
| **now:** those relatives count five mismatches, and a cohesive entity sends only its summary | 1.02 | 236 | .9607 |
| instead, more mismatches for each differing field, and no units tried for one shared key | 1.01 | 232 | .9603 |
| and of the pairs with one key, none with a mismatch, and only five (two for three mentions or more) | 0.66 | 158 | .9591 |

On the cut, the last row has .9484 against .9504 now. It would save about 6% of a large load, by calculation. We kept the recall, which has little to spare at 3 billion. The rows that lost were patches outside the repository.

## Compressing what travels

Zstandard at level 1 took 4 to 5 ns a byte for both ways, on up to 128 KB of one kind of message.

| mail | shrinks to |
| --- | --- |
| mentions, and postings of names and values | 0.46 to 0.54 |
| profiles' deltas, fuzzy names, candidate pairs | 0.56 to 0.69 |
| summaries, copies to score, blocking keys | 0.69 to 0.83 |
| terms | 0.98 |

So a batch is compressed if 4 KB of it shrink by 15%. At 22 ns for a byte sent, that saves about 11 µs of 350, by calculation. On a loopback it only costs, so a cluster of one row sends its mail as it is.

## Smaller changes

None of these was measured by itself on real machines.

| change | why |
| --- | --- |
| The benchmark's client sends the base to its own node first | Two thirds of the lines crossed the network as JSON: about 5 µs a mention, by calculation |
| Of 1,000 parts, 90 surveys may be late, and not 20 | On the 500, the clients from the 90th to the 98th percentile took 26 s longer |
| A task of up to 24 MB may be lent | At 16 MB, six of a full epoch's long stages lent nothing. In smaller epochs lending shortened those stages little, so we expect little |
| A client checks 128 KB at a time, and one of many draws fewer variants of names | The former cut collecting from 18% of its CPU to 7%. Two million took 49 s for 51 |

These were looked at and dropped:

- **Fewer than four shards a node,** so that none runs five. Taking the fifth task off each node in the 500's log shortens the slowest by 3%.
- **The worker's collector.** It took 6.5 s of 105 on a local node, 6.7 with a tenuring threshold of 1, and 5.6 with 2 and the whole heap from the start.
- **Mail in one hop** would save about 45 µs of 350, the most of anything. But it needs a connection between all pairs of nodes, whose [first packets are late](a-thousand-workers.md), and only a large cluster can test that.

## The check

On the 500 the export took 100 s and the exchanges 187, against under 80 s for all computing. Both mostly moved bytes, and waited for the slowest machine.

| change | for 1.5 million mentions, three seeds |
| --- | --- |
| Shards compress an export's lines for the gateway | The service's CPU rose from 10.6 s to between 13.4 and 15.9. The bytes saved were not counted |
| `verify --split` compresses the shares | 144 to 157 MB for 329 to 342, at the same CPU. Each byte takes two hops |
| Slices fetch the model at different points of their export | The last of 1,000 machines starts after 4 s, and not 30 |
| A machine fetches from all of its row at once | Four slow machines could hold up the rest. Not measured |

The check also reports the worst false merge now. We did not time it on real machines.

## A load and a refit in one process

R is the CPU of `66293c16`'s `resolve` for the same file. The service was `coref serve --shards 4 --idle-search off`, loaded by `coref ingest --base`. The figures are CPU seconds, the service's and then the client's.
The smaller corpora ran on one core with `--backlog 40000`, at `b9035c3c` and in turn with `a6152dde`. The larger ran on four, at `b8899b69`.

| mentions, seed | `resolve` | the load at `a6152dde` | the load now | a refit | B-cubed F1: `resolve`, load, refit |
| --- | --- | --- | --- | --- | --- |
| 1.5 million, 8101 | 95 | 181 + 33 | 189 + 40 = 2.4 R | 112 = 1.2 R | .9646, .9640, .9648 |
| 1.5 million `skewed`, 8102 | 109 | 187 + 31 | 188 + 36 = 2.1 R | 108 = 1.0 R | .9581, .9576, .9585 |
| 1.5 million, 8103 | 89 | 175 + 31 | 185 + 32 = 2.4 R | 105 = 1.2 R | .9651, .9645, .9652 |
| 5 million, 8111 | 282 | | 455 + 66 = 1.8 R | 354 = 1.3 R | .9625, .9621, .9627 |
| 5 million `skewed`, 8112 | 270 | | 485 + 74 = 2.1 R | our script ended it early | .9511, .9573 |
| 5 million, 8113 | 267 | | 487 + 70 = 2.1 R | 348 = 1.3 R | .9626, .9624, .9628 |

**The load misses its aim of 1.7 R,** and its F1 is at most .0006 below that of `resolve`. **A refit meets 1.2 R only on the smaller corpora,** where compiling makes R larger.

**In one process the load got no cheaper.** It took 3 to 7% more CPU than at `a6152dde`, with other changes of those days included, and its F1 is .0002 lower at most. Two builds that shared one core for 700,000 mentions took 109 + 26 s before and 111 + 25 s after, and their profiles show no one cause.
Its mail fell from 969 to 915 bytes a mention, before compression. So the gains are those of a large cluster: the epochs that are not done again, and the bytes.

**50 million mentions in one `serve` have still not been run.** The largest run remains [that of 20 million](a-cheaper-refit.md#dense-nodes), where a day's mention cost no more than at 3 million. All its files fitted the page cache, which those of 50 million in 32 GiB may not.
