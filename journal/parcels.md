# Parcels, fewer calls, and loans in pieces

**The problem.** On [real one-core machines](where-the-time-goes.md) sending took 32% of a day's core, and a node sent 4 KB for each mention. The aim was to halve the bytes, the packets and the CPU of mail.
**The calls were nearly halved, and the bytes were not.** None of this was timed by itself on real machines.

## What is sent

A million ordinary mentions in eight shards, and a day of 3%. Bytes for each mention: plain, and after Zstandard at level 1.

| channel | a day: messages | plain | compressed | the load: plain | compressed |
| --- | --- | --- | --- | --- | --- |
| `score_requests` | 1.9 | 416 | 297 | 160 | 116 |
| `profile_deltas` | 1.1 | 191 | 137 | 167 | 129 |
| `mentions` | 1 | 241 | 107 | 233 | 104 |
| `attachments`, `new_mentions` | 1 | 139 | 126 | 116 | 103 |
| `lookups`, `lookup_answers` | 14.6 | 270 | 183 | | |
| `key_updates` | 9 | 140 | 96 | 107 | 64 |
| `candidate_pairs` | 3 | 79 | 69 | 54 | 43 |
| all, with the rest | 40.5 | 1,662 | 1,168 | 1,007 | 691 |

So mail is under a third of the 4 KB. The rest is the copies of segments and of the log, and queries.

**The prices.** A byte that is sent costs 16 to 24 ns of core. A lone packet costs [about 0.3 ms](packets-for-each-query.md), and a call has three, so a call costs as much as 40 KB. Compressing and decompressing cost 4 to 7 ns a byte.
At those prices a day's mail takes 27 to 36 µs of a mention's 880. No encoding can gain more than a few of them: only fewer messages can.

## What changed

- **A task packs its mail once,** into a *parcel* for each node. That is what it keeps for replays and what a relay passes on. Before, the spill was plain, and a relay decompressed all and compressed it again. A parcel is opened on the way only if its packets part there, as in a replay.
  Where all mail takes two hops, shares of under 16 KB still travel together as far as their relay, since they compress badly alone: 1,328 bytes for 1,166 at a thousand nodes' size.
- **A call carries up to 512 KB of parcels,** where it had 128 KB of plain mail.
- **A small cluster compresses too,** unless it is on one machine. A parcel has to shrink by a fifth, and no longer by 15%, which lost time.
- **Sent mail may take a sixteenth of the heap,** which is about a day's. It had a sixty-fourth. We do not know what that costs the page cache.
- **An idle connection is checked once in a view,** and no longer before each long stage's mail.
- **A frame is copied once on its way in.** All calls of a process share one timer, where nearly each woke the event loop once more.
- **A read asks the fourth and fifth voter after 20 ms,** and not 5. Confirming the epoch was 9 of a plain query's 13 packets on six local nodes, and on busy real ones a round often takes over 5 ms. The first read after a voter's death takes 15 ms longer. We could not count the gain on a loopback.

A node's calls in a simulated day, with the real protocol, and the stages and times of a real day. Its bytes and all limits on them were scaled down alike.

| | 32 nodes: before | now | 200 nodes: before | now |
| --- | --- | --- | --- | --- |
| mail, and to relays | 1,261 | 567 | 2,568 | 848 |
| pings | 131 | 88 | 265 | 250 |
| lending | 197 | 197 | 196 | 196 |
| all | 1,688 | **951** | 3,094 | **1,358** |
| all, in an epoch of 570 mentions a node | 274 | 274 | | |

Calls of 400 KB over TLS on a loopback, one run each. With the quick compiler, as in a node's store, receiving took 1.1 to 1.3 ns a byte and now takes 0.7 to 0.8. Sending takes 0.8 as before. Both ends allocate 3 bytes for each, and did 8. Over half of what is left is TLS and the kernel.

In one pair of profiles on six busy local nodes, with one hop, the event loop, the mail thread and the tasks' part in mail took 27.6 s for 29.6.

## Lending

Loans of over 24 MB were refused, so the load's longest stages lent nothing, though on 500 nodes their last node took 1.5 to 1.7 times the median. We meant to mend that or to delete lending. In the simulated day, each node had another speed in each stage:

| seconds | no lending | without forecasts | as it is |
| --- | --- | --- | --- |
| speeds spread by 18%, as on real nodes | 70.1 | 68.9 | 66.7 |
| by 35% | 100.4 | 80.2 | 72.9 |

That flatters lending, since a simulated transfer takes no CPU. On ten real nodes the last took only about 1.25 times the mean, which leaves a loan little room. So lending pays among many nodes, and it stays.

**But it lent the wrong tasks.** In a load on those ten nodes, 74 of 189 loans in the longer stages were of `ReadMentions`, `AdmitMentions` and `SelectCandidates`, whose tasks compute for 0.1 to 0.3 s and move tens of MB. They seemed long only because traffic had their core.
One such stage took 3.3 s, though no node's own tasks took over 1.7. `EmitIndexDeltas`, whose tasks compute for 1.4 s, had 7 loans. Now a task is lent only if its CPU time exceeds the price of its bytes.

The limit was low because a loan was one message, copied six times, with pings waiting behind it. It now goes in pieces of 2 MB, and may take a sixteenth of the heap, or 99 MB. The lender counts the result's bytes too, at 16 ns each way.
By calculation, the last node of 500 then ends the longest stage of a load's epoch after 18 s for 21.5.

**Busy gateways were dropped as slow,** which cost a day on 500 nodes 18 s of replays. A row's leader judged a late node by its own CPU alone, so it also dropped one whose other tasks were already with borrowers. Lent tasks now count, up to three times the node's own CPU.
In the simulated day, three of four nodes with a third of their speed left, and now all stay. The simulation cannot time that, since it charges a repeated order as much as a task. We do not know how many of the real gateways this would have kept.

## What does not pay

The first four were measured on the day's messages, though the sorted keys' size was calculated. None was built into the product.

| option | bytes for 1,166 | why not |
| --- | --- | --- |
| Level 3 | 1,116 | It saves 1.2 µs, and costs 4.3 |
| A dictionary for each channel, at level 3 | 1,091 | It costs 15 µs, and all nodes would have to agree on it |
| Keys sorted and sent as differences | 1,111 | It saves 1.3 µs. Sorting 40 messages would cost about as much, and stages that read in the senders' order would see another |
| That, with bit-packed columns in place of Zstandard for short messages | 1,147 | The same |
| One body for several keys on a node | | An entity has about five candidates, and they seldom share one of 32 nodes |
| Reading the log on a node that has a copy | 107 fewer | About 0.5% of a load. The first stage would depend on the placement, which a successor would have to inherit |
| Copying a mention's bytes from the log unparsed | | All of `ReadMentionsStage` computes for 1.1 s of an epoch's 80 |
| Relays for the voters at 320 queries a second | | It saves a node 20 calls a second, and gives each relay 400, which makes it the last at every barrier |

**An idle node** of seven exchanged about 45 packets a second, if it had no other role: 18 for the newest epoch, 17 with ZooKeeper, and 9 with the distributor. That is about 1% of a core, and the machines' own tunnel sends eight times as many. We left it.

**A wrong guess.** We took `ReadMentionsStage` for the dearest mail of a day, since the kernel has 43% of its time. But its bytes explain under a third of that. The first stage also has the tables read into the page cache.
