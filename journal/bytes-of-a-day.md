# The bytes of a day, and segments that are written in the waits

**The problem.** A node sends several KB for a day's mention of 250 bytes, and on [real one-core machines](where-the-time-goes.md) a byte that is sent and received costs 24 ns. Among 500 nodes `WriteSegments` took 8 s of a day's 92, before [the third copy](a-third-copy-in-the-reserve.md) was added.

**The outcome.** We found no way to send fewer bytes that pays. Half of the segments' bytes are now written and copied earlier, while nodes wait at barriers. That shortened a day of 36 s on twelve real nodes by about 1 s.

## The table

`c8126c1ce` on four local nodes with eight shards, and a day of 36,000 on 1.7 million mentions (`generate --hot-name-share 0.02 --seed 5511`), with its expansions. A throwaway patch saved every packet, and counted what each table wrote. Bytes for a new mention:

| mail | messages | plain | Zstandard 1 |
| --- | --- | --- | --- |
| `score_requests` | 2.2 | 438 | 293 |
| `attachments`, `new_mentions` | 1 | 141 | 126 |
| `mentions` | 1.1 | 272 | 122 |
| `profile_deltas` | 1.1 | 145 | 113 |
| `key_updates` | 10.9 | 170 | 109 |
| `lookup_answers` | 5.8 | 138 | 108 |
| `candidate_pairs` | 3.9 | 101 | 88 |
| `lookups` | 9.1 | 136 | 83 |
| deltas of names, values and filings | 3.8 | 84 | 70 |
| `indexed_names` | 3.2 | 87 | 52 |
| all, with the rest | 47.5 | 1,860 | **1,266**; 1,350 in a large cluster's small parcels |

| one copy of the segments | | final after |
| --- | --- | --- |
| a generation: entities 249, blocking keys 136, holders and pages 31 | 416 | the task of `EmitIndexDeltas` |
| the directory: profiles 90, the lexicon 54, lists 66 | 210 | the last task |
| the record: text 115, assignments, ids and logs | 206 | the last task |
| all | **832** | |

So among 500 nodes a mention takes about **5.1 KB**: mail in two hops 2.7, two copies 1.7, the log 0.4 and the client 0.3. The last two are estimates. At 24 ns that is 12 s of a node's day.

CPU on the loopback, in µs for a mention, where tasks take 171. It is from async-profiler in all processes, over two days of 108,000:

| | |
| --- | --- |
| encoding segments, of which compressing text 4 | 9.3 |
| packing the stages' writes | 3.2 |
| compressing mail; opening and sorting it | 3.7; 3.1 |
| the worker's event loop, of which TLS about 1.5 | 9.1 |
| reading copies to send them; receiving them, with checksums and syncs | 1.0; 6.5 |

That is 8 ns for a byte that is sent and received, and no part has a fifth of it. The other 16 of a real node are its tunnel and its host.

## Fewer bytes: what lost

The encodings were tried on the saved packets of a day of 108,000, regrouped as 2,000 shards and their relays would have them. None was built.

| | bytes of mail | |
| --- | --- | --- |
| as it is, if every parcel were compressed | 1,146 | |
| a trained dictionary for each channel | 1,128 | Parcels are large enough to be their own |
| Zstandard's level 5 | 1,065 | It takes about three times the CPU |
| keys, lengths and the first twelve bytes as columns | 1,042 | |
| the same, sorted by key, with the keys as differences | 1,013 | Saves 6 µs in two hops, and a relay would have to open, sort and pack each message again |

**Our wrong guess** was that the 47 keys and lengths, a sixth of the plain bytes, were slack. Most of mail is hashes, and an entity's copies go to different shards, so no reference can stand for one.

By arithmetic only:

- **One hop** would save 135 MB of a node's day, or 3.2 s. But a dozen heavy stages would each make 500 calls of 1 ms.
- **Mail to a shard's own node** is a five-hundredth, and is neither compressed nor sent.
- **Fewer copies in memory** on the way to another disk would save under 2 µs.
- **A third copy after the publication** would save about 1.3 s of the median node's core. But then two nodes that are down can stop the epochs for half a minute after each day. We kept the promise.

## Writing in the waits

The query index changes no table of the search. So a generation is final three barriers before the last stage, and at those the median node of 500 waited for 6.7 s.

A day's `EmitIndexDeltas` task now leaves a request in its shard's `EarlySegments`. A node that has finished a stage writes its shards' generations one after another, with all their copies, until the next order comes. `WriteSegmentsStage` takes such files only if the epoch, the limits and the family's writes are the same, and otherwise writes its own. So no result depends on timing.

- **Each view of the attempt drops them,** since a successor deletes unpublished files. They are then collected like those of any task that ran twice. A fault in a day's last stages thus costs up to 42 MB of a node's disk until the epoch is published.
- **The request is no part of a stage's fingerprint.** Its limits follow the free space, which a successor measures anew, and it would then repeat three stages.
- **Writes that have spilled wait for the last stage,** since reading them beside a task would take memory that nobody has counted. So loads gain nothing.

Four local nodes, each pinned to a core of a busy VM, with days of 108,000 in turn on one warm cluster. In ms:

| | without | with |
| --- | --- | --- |
| the last stage | 830, 849, 385 | 498, 291, 385 |
| all from `EmitIndexDeltas` on | 2,627, 2,374, 1,378 | 2,170, 1,494, 1,822 |
| the last stage, beside a loop that takes a random core every half second | 502, 582, 638, 581 | 347, 399, 516, 358 |
| all from `EmitIndexDeltas` on | 1,737, 1,922, 2,451, 2,089 | 1,851, 1,836, 1,936, 2,173 |

**That shows a shorter last stage, and no gain beyond the noise.** Four like nodes hardly wait.

**Twelve real nodes** of one core, with 3 million mentions each and a feed, ran days with and without it in turn (`67664fb23`). The stages from `EmitIndexDeltas` on took **8.5, 9.6 and 8.9 s with it, and 9.4, 9.8 and 11.9 without.** The medians differ by 0.9 s, and the ranges overlap.

Three pairs on sixteen local nodes of a quiet VM told nothing: their second day began a refit, and three of the six runs passed our time limit. Those stages took 5.5 and 6.0 s without and 4.2 with, but that run's other stages were a tenth quicker too.

A throwaway model of uneven nodes had the four stages' median times among 500. It charges a copy's receiver at once, even in the middle of its tasks. These are not measurements:

| seconds for the four stages | as it was | a generation early | the record too |
| --- | --- | --- | --- |
| 500 nodes with lasting and passing differences | 29.7 | 26.7 | 25.8 |
| mostly passing ones | 29.1 | 26.0 | 24.8 |
| only lasting ones | 23.3 | 22.9 | 22.9 |
| 12 nodes, with both | 19.7 | 18.2 | 18.2 |

**Two of the five seconds that the last stage loses come back,** because the slowest node has to receive its partners' files while it still computes. Sending only to nodes that wait would mend that, but a worker does not know what the owners of its copies are doing.
We did not write the record early. Its last rows come with the last task, so each day would add a second layer.

## The name index

The larger index of 0.5.0 made [searches dearer](one-way-to-candidates.md#what-it-costs). The shards' part of 2,000 questions, on one thread and a million mentions, in µs; the best of seven rounds, twice, side by side:

| | a search for similar names | a screened row |
| --- | --- | --- |
| before | 1,334, 1,441 | 1,448, 1,495 |
| each stored word is judged once, and a cursor steps without a lambda | 1,207, 1,306 | 1,384, 1,398 |
| and an anchor's rows are read once for all ranges (`RecordedScan`) | 1,193, 1,279 | 1,171, 1,259 |
| and fewer words are run together, and minor ones are ruled out first | the same; removed | the same |

An earlier pair showed only 2 to 6% for the second row. Answers are the same, byte for byte, also those to 24,000 screenings and searches through the gateway.

The whole of `coref serve`, with the OFAC list beside that million, in ms of CPU. The three ran side by side, and these are the medians of three to six rounds. The last column also has other changes to the search for names.

| | 0.4.0 | `c8126c1ce` | now |
| --- | --- | --- | --- |
| a row screened within the list | 9.2 | 8.4 | 8.0 |
| a row screened without a filter | 3.3 | 5.6 | 5.2 |
| a search for similar names | 1.8 | 2.8 | 2.7 |

**So the aim of 1.5 times the CPU is still missed** for a screening without a filter, at 1.57, and a search is just at it.

What is left of the difference is work that finds more: a screening scores more candidates, and reads their aliases. Of the shards' time, a quarter decompresses blocks, one for each anchor and layer.

**Plain queries are no dearer.** On four local nodes the mix of look-ups and exact searches had a p50 of 10.0 ms in 0.4.0 and 8.8 in `c8126c1ce` during two days, and 4.0 in both while idle (one run each). So we could not repeat [the slower p50](cost-of-0.5.0.md), and do not know its cause.

**The index's stages did not get cheaper.** On those real nodes `UpdateQueryIndex` and `IndexSharedTerms` take 1.4 s more than in 0.4.0. The lexicon takes 9.4 of their 43 µs: 3.6 to find a new name's anchors, 2.4 to read blocks, 1.2 to probe filters, and the rest in small parts.
