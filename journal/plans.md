# The plan of a pass is a value

The figures are those of the commits "Type the stages' reports, and fuse stages by their channels" and "Make the plan of a pass a value".

## The problem

A day had about 30 barriers, and no file listed them. One driver served all kinds of pass, and asked `spec.isByName()` and the like some 30 times.
About 40 calls joined stages by hand, with `then`, `defer` and `flush`, so a reader had to simulate those to learn what ran together.
A stage's results were untagged bytes. `WriteSegmentsStage` took the *i*th to be shard *i*'s, which any stage that was fused with it could have broken.

## What we built

- **`Report<T>`** is to the distributor what a [channel](typed-channels.md) is to the next stage. Each of some 30 kinds of payload became one.
- **`Pipeline`** ends a task only before a stage that takes the task's mail, or when the results are awaited. No caller says where any more.
- **`Plan<S>`** is made of `stage`, `await`, `step`, `when`, `repeat` and `stopIf`. `PassPlans` has one for a day, a feed, a base, a recovery and a regrouping, and `IdleSearch` one for a slice. `Rounds`, `SettleIds` and `QueryIndex` have the parts that they share. `coref plan` prints them.

## Options

| question | lost | won |
| --- | --- | --- |
| When does the distributor wait? | A stage's result is lazy, and reading it runs the stage. Then a harmless condition can add a barrier, and the printed plan does not show it | An `await` is a step |
| How does a stage return sums? | A record from each task, merged by the distributor. That is 4,000 records a stage at full size, where named sums are added up by each row of the grid | Sums stay named counters. The rounds read them through `RoundResult` |
| How is a plan printed? | By a dry run, which shows one path and needs made-up results | Each step has its text, so all branches show. But a stage's channels depend on its fields, so the text cannot show where mail ends a task |
| Do rare drivers become plans? | All of them: the rebuilds, the decisions' batches and the refits have data-dependent loops, and nobody counts their barriers | They are one `step` each, and call `run`, which awaits |

**So counters are not yet only metrics.** The plans still branch on named sums, and so do the drivers of decisions and refits.

## What it costs

All digests stayed. We fed 24,000 mentions to 200,000 in 48 epochs on 16 shards in memory, which stresses the driver more than a day does. Old and new ran side by side on a busy machine, and gave the same score and the same number of tasks.

| CPU seconds | | | |
| --- | --- | --- | --- |
| before | 10.64 | 9.70 | 9.72 |
| after | 10.16 | 9.14 | 9.59 |

The difference is within that machine's noise.

## A wrong guess

We expected a planted empty stage to fail as before. In a plan it now shares its neighbour's task and does no harm, unless it is awaited on both sides. That, a dropped channel and a stage out of order fail at once: see `PlanTest` and `PlantedStagesTest`.

## Barriers that the declarations do not remove

We had hoped that fusing by declarations would find needless barriers in a day. It found none: the calls by hand had been right. These ideas were counted on paper, and not built.

| idea | why it gains nothing |
| --- | --- |
| Index under the provisional ids, in the three tasks that settle the ids | The renamed entities then need the index's three stages again. From the first move's report to the write, that is eight tasks either way |
| Let the second round share its tasks with the index | The same: what that round moves has to be indexed again |
| Summarize a day in the task that admits it | It saves one short barrier, but a day that amends the model would summarize twice |
| One round for a day | [It failed the quality gate](one-epoch-a-day.md#one-round-is-too-few) |

## A second lane: designed, not built

On 500 real nodes, a load's epoch of 131 s spent 31 s between the moment when nine nodes in ten had finished a stage and its end. The slow node differed from stage to stage.
A simulator gave a day 17 s of 104 for filling such waits with indexing and writing, assuming that the correction costs a fifth.

**Sharing tasks cannot give that gain.** A node is idle because another is late, so the filling work has to run just then, and yield when the next order comes. That needs the runtime:

1. `Plan.beside(lane, main)` runs two plans on two pipelines. An order names its lane, and a shard keeps mail, writes and finished tasks by lane and number.
2. The lane's tasks see the rows as of a fixed task of the main lane, the one that applies the first sampling, and their own lane's writes. They may write only tables that the main lane neither reads nor writes before the two join. `Stage` declares no tables yet, so the shard has to check that, as it notes the tables that a lent task reads.
3. A worker starts a lane's task only while it has no other. A day's index task takes about a second on a shard, and would hold the next order back as long. So such a task has to pause between keys, on a thread of its own.
4. The lane is the index's plan for an `EARLIER` pass, and the correction is that for a `LAST` one. Between passes the table of changes starts empty; here the correction would compare with the assignments that the lane saw. It adds three barriers, of at least 0.3 s each.
5. A replay and a successor repeat both lanes, each in its order.

Writing the finished families early is worth less than it seems. On those nodes the last stage was idle for only a fifth of its time, since it is bound by the CPU that its bytes take. And a successor has to repeat every stage from the first that stores blobs.

Steps 1, 3 and 5 change the code that replays lost shards, which was being rewritten at the same time, so we left it. Every second taken off the index's CPU also lowers the lane's gain, so measure a day's idle time again first.
