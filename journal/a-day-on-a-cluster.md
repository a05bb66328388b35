# Where a day's time goes on a cluster

**The problem.** On 24 nodes of one core, a day's mention cost 600 µs of wall time times cores, and its tasks only 190. On 32 real machines with 3 million mentions each, a day took 87 s, and the cores idled for a third of it.

## What we found

At `5c77558f`, on an idle 32-core AMD EPYC VM, with a script that read each thread's CPU time. This is the fastest of three runs: 27.5 s for both days, or 660 core-seconds.

    coref bench --nodes 24 --first-cpu 0 --mentions 2400000 --day-mentions 480000 --days 2 --queries 240 --seed 6121 --warm-up 3 --no-verify --set idle-search=off

| | CPU seconds |
| --- | --- |
| the workers' tasks | 182 |
| the workers' compilers | 109 |
| their mail, with TLS; their collectors | 28; 8 |
| the servers: all; compilers; parsing the day | 93; 27; 5 |
| the voters | 41 |
| the bookies | 26 |
| the distributor | 1 |

Each day also had 2.2 s outside its epoch: 1.0 of sending, 1.0 from then to the cut, and 0.2 for the publication. On the real machines the optimizing compiler had finished, and took under 1% of a worker.
The tasks' own profile is flat, as [before](the-cost-of-a-score.md).

## What we changed

**The first stage runs during the wait for late requests** (`TentativeCut`). It stores nothing, so it is simply repeated if the burst goes on, three times at most.
A shorter wait would risk a whole second epoch for one late request. By itself: the time outside the two epochs fell from 4.4, 4.9 and 5.0 s to 2.9, 3.7 and 2.9.

**A node writes its shards' segments at once.** The bytes on their way are bounded as before, now for the process, since a bookie has 2 s for an entry. Only one file more than there are cores is filled at a time, for the sake of queries.
**On one machine we could measure no gain:** the stage took 4.45 and 4.94 s for two days in one pair of runs, and 1.73 and 1.86 s for one day in another.
We had read "350 ms a shard for 80 ms of CPU" as waiting. But the rest was largely the bookies and the compilers on the same core, which was about 80% busy in that stage.
It is now fully busy at first, and then waits for the nodes that have five shards and can no longer lend one. We kept it for real networks, where a file is longer on its way and the stage took 17 s of 87. It was not timed there.

**The workers' compiler does less.** One `serve` on one core with a worker's options, a million stored, and five days of 60,000 from a cold start. Four variants ran side by side on rotating cores of a busy machine, once each.
CPU seconds; compare only within a group. All gave the same score.

| options beside `FreqInlineSize=100` and `InlineSmallCode=1000` | optimizing compiler | all else but JIT and GC, days 4 and 5 |
| --- | --- | --- |
| none | 18.2 | 19.6 |
| A: `FreqInlineSize=50`, `InlineSmallCode=500`, `MaxInlineLevel=6`, no unrolling | 10.8 | 20.9 |
| A, and huge pages | 10.6 | 20.2 |
| A, huge pages, and no uncommon traps | 9.7 | 21.6 |
| | | |
| huge pages, no unrolling | 15.6 | 16.9 |
| and `MaxInlineLevel=6` | 15.1 | 17.2 |
| **or `InlineSmallCode=500`** | 12.1 | 17.8 |

So the choice saves a third of the compiler's time. It costs a warm worker about 5%, and huge pages give back about 4%. Without uncommon traps nothing is deoptimized after a load, but the code is 7% slower for good.
With the quick compiler alone, days of 20,000 took 3.6 to 5.7 s of CPU in place of 3.1 to 3.6.

We gave the servers the same options without measuring them. Their event loops then took more CPU for each query, and p99 rose, so "Give the server its former compiler options" undid that. Other work on search was in the same run, so the cause is not proven.

These three together, with other work, in turn:

| | `5c77558f` | `f37c1c6e` |
| --- | --- | --- |
| both days, s | 27.5, 33.7, 29.2 | 24.0, 31.0, 25.6 |
| the workers' optimizing compilers, CPU s | 99, not read, 105 | 71, not read, 79 |
| at barriers | 32, 34, 31% | 31, 29, 32% |
| queries, p99 in ms | 39, 56, 51 | **47, 156, 53** |

Other tenants disturbed the second pair, and the third run of the older commit.

## Lending

On real machines a node's speed varies from second to second, so [lending](stragglers.md) matters more than the shares.

**A loan has only the writes to the tables that the stage reads.** At 22,000 new mentions a shard, all writes passed the limit of 16 MB, and the later stages lent nothing.
No stage has to declare its tables: the borrower names those that its own tasks have read, and returns a task that reads any other. A result may have 32 MB, and a node whose own results are larger borrows nothing.

**A slow node leaves for last the tasks whose other holders are quick.** Each node tells them its pace after its first task.

We chose between the designs by a throwaway **simulation, and timed neither on real machines.** It had 32 nodes, whose speeds vary by 20% for good and by 25% from stage to stage, tasks that vary by 10%, and 15% for a loan's transfer.

| a stage's time, against a perfect division | 4 shards a node | 8 | 16 |
| --- | --- | --- | --- |
| no lending | 1.79 | 1.81 | |
| lending | 1.52 | 1.37 | 1.24 |
| **and the order by the partners' first tasks** | 1.43 | | |
| and the order by their tasks left | 1.48 | | |
| and a second run of a task that has begun | 1.51 | | |
| and a third holder that may borrow | 1.40 | 1.25 | |

With tasks that vary by 25%, the order gives 1.49 for 1.53. **Eight shards a node are the next thing to try on real machines,** and need only `--shards`. A third holder needs [the replica store](../docs/cluster.md#the-replica-store), and would read from a cold cache.

## Compiling while the node waits

Once a worker has run a large pass, its optimizing compiler gets a twelfth of the core beside a task, and no longer a quarter (`WorkerPriority`). By itself, on top of `046d701d`, which has all of the above. Seed 6122, in turn:

| 24 nodes | before | after |
| --- | --- | --- |
| both days, s | 25.7, 22.8, 22.5 | 24.0, 22.5, 21.3 |
| the first day alone | 13.1, 11.3, 11.4 | 12.4, 11.5, 10.4 |
| the workers' optimizing compilers, CPU s | 84, not read, 73 | 67, not read, 57 |
| their tasks, CPU s | 181, not read, 166 | 195, not read, 166 |
| at barriers | 30, 30, 30% | 31, 32, 32% |
| queries, p99 in ms | 36, 32, 33 | 36, 31, 32 |

It was faster in each pair, but **the gain is within the runs' range,** and the runs also got faster as they went on. On three nodes of a busy machine, two days took 16.4, 17.1 and 18.4 s before, and 15.0, 15.3 and 22.2 after.
The work is put off and not saved.

## What we left, and why

- **Fewer bytes of mail.** The real day sent 2,790 bytes for each mention: 1,030 of entities to be scored, 440 of candidate pairs, 410 for the query index, 240 of text, 240 of look-ups, and 430 of all else.
  The kernel and the tunnel took 15% of a core for all traffic, of which mail is about half, and it is mostly hashes. Shorter handles and compressed text would save about 300 bytes, or under 1% of a day (an estimate).
- **Fewer stages.** The three that settle ids take 0.15 s of a day on 24 nodes, and 1.3 s of 81 on the real machines.
- **Dividing a task.** On the ordinary corpus the slowest tasks are those of slow nodes, and their CPU times are as usual.
- **Merging after the publication.** The real days wrote 1,000 to 1,500 bytes a mention, against 660 with ample disk. That is the largest item left, but the merges are what keeps full disks going.
- **The servers' event loops** took 46 to 72 s in the last runs, beside about 7,000 queries. We suspect their own warm-up, which resumes between two days, and did not check that.

## All changes together

The command of [the results](../docs/results.md#24-nodes-on-one-machine): `5c77558f` on resident workers against `59b2bb09`, in turn. All six runs passed `verify`, with an F1 of .9659.

| | `5c77558f` | `59b2bb09` |
| --- | --- | --- |
| the load, s | 130.2, 116.3, 103.6 | 85.2, 88.4, 80.9 |
| both days, s | 31.2, 33.1, 30.5 | 22.7, 22.7, 23.1 |
| their CPU seconds | 598, 603, 603 | 473, 474, 468 |
| queries' p99, ms | 56, 93, 50 | 34, 33, 35 |
| seconds for which the VM's cores waited for their host | 171, 131, 2 | 50, 19, 2 |

Other tenants slowed the first two old runs, so the third pair is the fairest: the days take 24% less time, and the load 22%.
On an earlier day and with seed 4107, `2b9d5abe` had taken 24.7 s (23.7-25.6) on resident workers, with a load of 106 s, and 42.8 s (38.8-43.6) on Spark, with a load of 151 s.
