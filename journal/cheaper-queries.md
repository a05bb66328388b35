# Cheaper queries: spellings, relays, bounded similar names and batched screening

Later, [a gateway's reads through a relay came to overlap](waiting-for-a-relay.md).

## The problem

On 32 real one-core nodes, ten queries a second for each node made a day of 90 s take 137. A query cost about 20 ms of CPU over all nodes, where `serve` needs 0.5, and made about 23 calls between nodes at some 0.8 ms each.
Counting them showed that half only found a spelling to show, and five confirmed the epoch. With a personal token a search confirmed it twice.

The benchmark had hidden that. It used the admin token and names as they were filed, and never read a profile. `coref bench --mix analysts` now sends what the pages send, and `--query-costs` prints the cost of each kind.

**The least that is needed** without a clock is one call to confirm the epoch, one for a mention, and about 2.5 for an exact name. A page of similar names needs one for each word, and then its lists and their homes: about 20.
A profile needs one for each mention that it reads, since text stays at the shard of its id.

## How it was measured

Eight local nodes had 64 shards and 600,000 mentions. One build turned each change off at run time, so all rows had the same data and the same compiled code. Each spell began with a new epoch.
The machine's load was 50 to 130 on 32 cores. **Calls are exact, CPU times are good to about a quarter, and latencies show only large effects.** Nothing here was run on real machines.

Each row is one spell of 1,000 queries of the analysts' mix, at 100 a second. The figures include the idle service's 0.8 calls, 1.1 ms in the servers and 2.2 ms in the voters.
All rows have one round for each query. The relay was always used, as in the first version.

| for each query | calls | servers' CPU, ms | voters' CPU, ms | median, ms |
| --- | --- | --- | --- | --- |
| all changes off | 17.9 | 7.2 | 4.1 | 8.1 |
| **all on** | 9.8 | 6.3 | 3.0 | 10.6 |
| but no spellings | 16.0 | 7.8 | 3.2 | 12.3 |
| but no relay | 9.3 | 5.8 | 3.4 | 6.0 |
| but no relay, and all five voters are asked | 11.7 | 6.0 | 4.3 | 5.5 |
| but the shards are read after the round | 9.7 | 6.5 | 3.1 | 13.7 |
| but no shared replies | 9.3 | 6.2 | 3.1 | 11.5 |
| but all similar names' lists are read | 9.9 | 6.4 | 3.1 | 10.7 |

The basic mix went from 8.9 calls to 5.3. On eight nodes, calls to one node share their packets, so CPU falls far less than calls do. On a large cluster nearly each call has packets of its own.

## One round, on every route

The round that checks the token also gives the epoch, but only look-ups and entities used that. Now every reading route does, and such a round also stands in for the idle poll, which was one round in six at ten queries a second. An earlier trial had a cached search take 8.9 ms of CPU with two rounds, and 4.9 with one.

## Spellings in the profile

To show "also written ...", a search read the first 20 mentions of each result. The profile now keeps one spelling for each name, in at most 512 bytes. Without that cap a giant's row had 2,886 bytes.
Each text has a count of holders that is never above the truth, so it is gone when its last mention is erased, and a purge has nothing more to do.
In a trial the directory wrote 282 bytes for a day's mention instead of 273. Declared aliases, and values that a preview does not show, are still looked for in the mentions.

## Relays

A lease would cost no call, but an old epoch or a revoked token could then pass on a machine that was suspended. So rounds are only trimmed and shared.

- **A round first asks the majority that was quickest last time,** and the others after 5 ms. [We had rejected that](reads-from-registers.md#options-that-lost) for its delay, which the early read now hides. It saves two calls of five.
- **A relay makes one round for all gateways that wait,** and begins it after their calls, so the proof is unchanged. The gateway still applies its own list of voters and its own floor. If the relay is late, the gateway makes its own round.
- **The shards are read meanwhile,** if the last table of users admits the token. Nothing is sent until the round confirms that caller and that epoch.

| look-ups a second | all voters' CPU, ms a second: before | with a relay every 10 ms | as chosen | median, ms: before | as chosen |
| --- | --- | --- | --- | --- | --- |
| none | | 218 | 250 | | |
| 200 | 566 | 313 | 465 | 3.1 | 4.6 |
| 2,000 | 1,389 | 312 | 449 | 2.9 | 17.5 |

**A wrong guess:** we expected relays to pay at the target's 320 queries a second on 32 nodes. But at 100 a second few queries share a round: the relay saved no call, doubled the median, and put all the rounds on one core.
So a gateway uses relays only while the cluster would have 500 reads a second if all nodes were as busy as itself.

**What it costs:** a gateway has one read under way at a time, so at hundreds of queries a second for each gateway a query waits for one and a half of the relay's rounds. That is the last column. At the two a second of a large cluster it waits for half of one.

`RegisterSimulationTest` runs its faults with relays, and finds a planted relay that answers from its last round. The checker found no violation with the relay's node killed, paused and cut off.

## Similar names

1,500 searches with `similar=true`, of which a third were misspelt and a third a single word, gave the same entities in the same order in all three rows:

| | calls | exact totals |
| --- | --- | --- |
| before | 94.7 | 1,497 |
| with spellings | 54.5 | 1,497 |
| and lists are read by score until the page is full; the rest are counted only if they lie on 16 shards, not 64 | 25.8 | 1,197 |

Above 512 shards a word has several parts. They were chosen by the whole name, so each of eight parts repeated the 160 probes for typos. Now a hash of the other word's first four letters chooses the part, and each probe is made once.
A row's letters are also tested before it is decoded, which took a misspelt name from 5.4 to 4.5 ms in a trial with the lexicon of 96 million mentions. The shared probes were counted and not timed.

Choosing the part by the first letter alone would also confine the ranges of a prefix, but letters are too uneven. Even so, a series such as "Acme1 Services", "Acme2 Services" now lies in one part of "services".
A search still calls every part of each word, since any may hold a typo. Dividing only common words needs their counts when a name is filed, and was not built. Probing only when nothing scores 88 was left out: it lost 3% of the misspelt names.

## Opening an entity, and one cache for the cluster

The entity's page now profiles 200 mentions and not 1,000, so it reads at most 225. Links skip the entity's own mentions, and the previews of links that cannot reach the page. These were not measured apart.
Links are still bounded only by 200 filings with 4,000 mentions. Storing links would bound them better, but each merge would rewrite them.

Replies that take many reads are cached at one node for each URL. We did not forward the query itself, which would need its admission, memory budget and hedging on the other node. A gateway asks for the reply, and hands it over after a miss.

| the analysts' mix, on eight nodes | hits, without and with | calls, without and with |
| --- | --- | --- |
| 1,000 queries in an epoch | 1%, 2% | 9.3, 9.8 |
| 16,000 queries in an epoch | 12%, 18% | 6.3, 5.9 |

So it loses in short epochs, and showed no gain in CPU here. It stays because a day is one long epoch, and a gateway's own hits vanish as the nodes become many. That case is an estimate.

## Screening

A row made 39 reads in six steps, four rows at a time, so nearly each read had its own packets and woke its own threads. The profile was otherwise flat. Now 64 rows of a long list go at once, and their reads leave in batches.

| two runs of 4,800 rows | packets a row | CPU a row, ms | rows a core-second |
| --- | --- | --- | --- |
| before | 34.0, 33.3 | 7.8, 7.3 | about 130 |
| in batches | 3.5, 3.6 | 3.1, 3.1 | about 320 |

The answers were the same to the byte. The gain shrinks once there are more nodes than the 256 reads of a batch.

## Each kind, as it is now

`coref bench --nodes 8 --shards 64 --mentions 600000 --days 0 --queries 100 --mix analysts --query-costs`, one run of 400 queries for each row. At that rate no relay is used. CPU is that of all processes, less the idle service's.

| | calls | packets | CPU, ms |
| --- | --- | --- | --- |
| **the mix** | 8.6 | 11.2 | 5.5 |
| a mention | 3.8 | 4.5 | 3.4 |
| an exact name; narrowed; crowded | 4.5, 5.1, 4.7 | 5.9, 6.8, 6.2 | 4.2, 5.4, 6.4 |
| similar names; misspelt; unknown | 15.4, 15.5, 9.3 | 21.9, 22.4, 13.8 | 9.5, 9.9, 7.5 |
| an entity's first 25 mentions | 9.9 | 12.0 | 5.5 |
| its profile, of up to 1,000 | 12.6 | 13.6 | 12.5 |
| its links | 37.7 | 35.9 | 10.1 |
| a cached reply | 3.0 | 3.0 | 1.0 |

## What stands in the way

- **The tail was not measured,** since only one-core machines show it. Small profiles and lists of links no longer wait for the pool that gives way to epochs. The hedge stays at 40 ms, because [an earlier one lost](packets-for-each-query.md) on real machines.
- The analysts' mix still makes 8.6 calls, against a target of 6. Three are the round.
- CPU follows the calls, at about half a millisecond each on this machine, so a call's fixed cost is what is left to cut.
