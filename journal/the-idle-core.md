# The idle core: reading a day while it arrives, and computing at barriers

**The problem.** [On 500 one-core nodes](where-the-time-goes.md#the-first-day) the cores were idle for 63% of the 12 s before a day's first stage, and waited at barriers for 55% of the time within stages. Reading took 4.5 s, summarizing 6.7 and the index's first stage 8.6, and most of that depends on a mention's body alone. A day that took over 8 s to arrive was cut in two.

The limit for this work is those three stages without their computing: about 2.3 s of a real node's tasks for summaries, 1.6 for the index, and the reading of all but the last requests.

## What we built

**Early cuts.** Once a burst has added 1% to the corpus, its epoch begins. Each further 0.5%, and at most once a second, is read by a further stage. A successor is told whether the last cut was early, and then waits for the rest of the day. [We had rejected this](a-feed-and-late-requests.md#late-requests) on ten nodes whose cores were busy while a day came in.

**A longer wait.** A burst that is fast enough to add 1% in 32 s is waited for that long. If it has not paused by then it is a feed, and gets 8 s as before, until it pauses.

**A cache that is filled in the waits** (`Precomputations`, `IdleCores`). Stages offer it each new body as it reaches its shard. From the end of a node's tasks until its next order, a thread computes first the summaries and then what the query index reads of the body. The later stage takes a result only if the hash of its own row agrees, and charges its budget as on a miss. The cache takes its heap from the budget of inboxes and writes, only while half of that is free, and ends with the attempt.

**Summaries survive an amendment.** We had thought of amended models as rare. Every one of 13 generated days had one, which would have emptied the cache. So a result lists the values that can change it, and only the holders of an amended value are summarized again.

**An amendment travels with its stage** (`ModelAmendment`). On 12 real nodes, tasks with 14 ms of CPU took 400 ms while the whole new model came along the row. A worker now adds the values to the model that it has. It still reads the stored model if it misses that stage.

**The index's tables are prefetched from the first round's sampling on,** by a thread that gives way to tasks. What is left when the index's first stage begins is read beside it, as all was before.

## Measured

Four local one-core nodes, pinned, on a busy machine. They held 2.3 to 3.7 million mentions (seed 5501), and each day brought 120,000 over 5 s. One build switched the changes on for each day in the order ABCDDCBAADBC, so all ran equally warm.

| | from the last acknowledgement to the snapshot, s | `SummarizeMentionsStage`, ms | the index's first stage, ms |
| --- | --- | --- | --- |
| A. none | 9.1, 7.8, 8.9 | 1,038, 818, 942 | 936, 742, 895 |
| B. early cuts | 7.8, 8.4, 8.3 | 915, 919, 941 | 991, 804, 770 |
| C. and the cache | 6.4, 6.8, 6.1 | 283, 205, 245 | 303, 283, 362 |
| D. and the amendment in its stage | 6.9, 6.7, 6.4 | 221, 119, 206 | 488, 289, 241 |

- **Early cuts gain nothing measurable here.** This day is read in 0.35 s, which the 0.6 s of waiting for late requests hid already. They are what lets the cache begin: a day that was sent in one second found 4 to 17% of its summaries and 76 to 100% of the index's entries, and one sent in 12 s found 91 to 100% and all. On real nodes the reading takes 2 to 4.5 s.
- **D is within the noise of C,** with a model of 0.4 MB on loopback. It stays for the real nodes' figure above, and for models of several MB. Its gain there is not timed.
- **The earlier prefetch is not timed here,** since these nodes have all files in the page cache.

**On 12 real nodes** with 3 million mentions each, a day of 1.08 million arrived in about 3 s. These are ranges over four days of `c8126c1ce` and six of `67664fb23`, on other machines and with other work in between. They include a feed's epochs, above all in the first row.

| s, the median node; the last | before | after |
| --- | --- | --- |
| reading, in all its parts, of which the first now overlaps the sending | 2.0 to 3.0; 3.0 to 6.9 | 2.1 to 2.5; 2.8 to 3.6 |
| `SummarizeMentionsStage` | 2.2 to 2.3; 2.4 to 3.1 | 1.0 to 1.6; 2.0 to 2.3 |
| the index's first stage | 2.8 to 3.2; 3.5 to 4.3 | 1.4 to 1.6; 1.8 to 2.9 |
| `SampleSuperEntitiesStage` | 0.5 to 0.6; 0.8 to 1.2 | **1.1 to 1.4; 1.4 to 2.2** |

In the last two days the cores were idle for at most 7% of reading and summarizing, so the last node found few summaries. **We had wrongly expected the earlier prefetch to fall into the waits by itself.** It had the tasks' priority, and the last row suggests that it only moved about 0.7 s from one stage to another. Hence the thread that gives way, whose gain is not measured. Nor is whether a node now reads more from its disk.

**One epoch for a slow day lost on the local nodes.** Sent over 12 s, a day took 19.3, 19.2 and 18.3 s from its first byte, and in two epochs 18.6, 17.8 and 16.8. The first of two epochs overlaps the sending, and a second costs these nodes only about 1.5 s besides its mentions. On real nodes it cost 14 to 22 s, so there one epoch should win until the sending takes about 30 s. That is an estimate.

With its distributor killed between two parts, a day was one epoch on both tries, and its successor took over all four stages. `SlowDayTest` does that at three points, and finds the same rows as after one reading. `EpochDigestTest` has the same digests with the cache empty, half full and full.

## What lost, or was left

| | |
| --- | --- |
| Handing all earlier mail on in each further part, as late requests did | It cost 2 µs a mention each time, and put two and a half times the day among the sent mail, which is spilled. The parts now wait in a scratch table, at 250 bytes a mention in each later task's budget |
| A new view for each cut, to tell successors of it | That was a barrier between the last request and its reading. The cut goes with the stage's order |
| A stage after each reading, only to offer its bodies | The cache would be one part further ahead. But if the day ends meanwhile, that barrier is on the critical path |
| The lowest priority for the idle thread | A collection stops the whole worker until that thread has run, which beside a busy server could take most of a second. It has niceness 10. Reasoned, and not measured |
| Objects in the cache, in place of bytes | No codec, but about a kilobyte a mention for the collector to copy. Not built |
| Decoding ahead the entities that the day will touch | Which they are is known only two stages before they are needed, and only through mail |
| Compressing the day's text ahead | It shares its files with the assignments, which are final only at the end |
| From the last stage to the publication | It took 80 to 110 ms on 12 real nodes. Nothing was changed |
| The 2.5 s "between stages" on 500 nodes | That is 0.1 s for each of 24 barriers: the relays' last parcels, and two hops up and down. On 12 real nodes the one long gap was 0.2 s, in which the distributor stores the amended model. Only its reading that model back is gone |

## What stands in the way

A node that is last at every barrier has no waits, and gains only what it computes while the day arrives. A day that comes in two or three seconds leaves little of that. And admission begins no sooner than 0.8 s after the last acknowledgement, since nothing tells the distributor that a day is whole.
