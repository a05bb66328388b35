# A large run that loses machines

**The problem.** On [160 nodes](where-the-time-goes.md#160-nodes) two machines were lost in an hour, and their clients with them. The first day waited four minutes for a missing part. After the feed nobody sent that part's rest of the day, so 157 of 158 clients never ended, and never wrote their results. There was no time left for `verify`.
At that rate 500 machines lose one every ten minutes. The check took about eleven, and began again after any loss.

Unless it says otherwise, a figure below is of one run on a busy 32-core VM.

## A lost client

| option | |
| --- | --- |
| Run its command again elsewhere | That was the advice. But `--days` counts from what the service holds, so the new client went further than the others, and it waited five minutes for them at the start |
| Its neighbour takes over | Not built. A one-core node that also makes 3 million mentions becomes the straggler of every stage |
| Send only what is missing | Not built. Only the lost client knew how far its order had come. A whole part is 0.2% of a base of 500, and the service ignores what it has |
| **The seeds watch the machines, and start a stand-in** | They have cores to spare. It is told what the service held at the start, and so ends with the others |

A stand-in does not sort its part of a base, since the others are far ahead by then. We took one of seven nodes and its client away after the first epoch. The load, five days and a feed then ended by themselves, and the snapshot was verified.

**Each day then still had a second epoch, for one part.** We suspected the stand-in. It was the lost machine's two neighbours, whose clients tried its gateway again every 10 s, and lost 3 s each time. The Java client now doubles that pause, up to 320 s, and the next two days had one epoch each.
The benchmark's questions passed over a gateway that refused, but not over a silent one, so a third of one client's had failed for good. They now wait for its `/readyz`, as a load balancer would.

Clients also save their results after each step now.

## The check

Its CPU for a mention, on a million with cold JVMs:

| step | µs | mostly |
| --- | --- | --- |
| the servers, for the export | 28 | three scans of the mentions, and writing JSON |
| `export` | 11 | parsing the lines for the digest |
| `verify --split` | 12 | parsing them again |
| `verify --score` | 33 | reading each mention's features |
| the accuracy | 7 | |

No profile had a part that could go without checking less or changing the export's format, **so the check does as much work as before.** What we changed is whom it waits for.
On the 160 nodes the clients' fixed work took 105 s on the median machine, 142 at the 90th percentile and 277 on the slowest, and the check lasted as long as its slowest machine.

- **Machines time four seconds of fixed work,** and those over 1.3 times the median get no part, up to a seventh of all. By those figures the others have 11% more to do, and end about 40% sooner. That is a calculation.
- **Any machine makes the same files of a part,** and all files stay on offer until the end. So a part can be done again by itself, and the others take its files from either machine. One machine decides that, from reports every 3 s. It is a single point of failure, at one chance in 500 for a check.
- **Its JVMs yield to the node,** whose shards the others are still exporting. A request for a file waits for it, where each machine used to poll 22 others. Neither was measured.

With one of seven machines killed while it scored, the check ended 25 s and one part's time later, and verified the snapshot. So it did with one of six frozen before its split.

## The time before a load's first stage

Of those 263 s on 160 nodes, the median client needed 39 to make up its mentions and 65 to check, sample and sort them. **Another 130 were spent waiting for the 154th client,** as only six could be late. `report` now prints the first two.
The client's profile is flat, at 27 µs a mention here. Nothing can be sent before a part is sorted, since the first epoch takes the first names of every part.

But the nodes idle for 35 s of the first epoch while the model is fitted, and a late part can catch up then. So beyond 40 parts, one in four may now be late, where it was one in ten beyond 100.
By that run's times the load begins about 110 s sooner on 160 nodes, and 30 s on 500. That is a calculation.

It has a price. With two of six parts held back until the first epoch was published, 1.5 million mentions (seed 71) had a B-cubed precision and recall of .9711 and .9570, against .9701 and .9590. That is a harder case than the rule allows.

**Wrong guesses.** The first epoch's 169 s against the second's 97 were mostly not cold code: 35 s were the fit, 10 a slower first stage, and 8 went before that stage. Fitting beside the first two stages would save up to 25 s, and was not built.
And the 26% that `timeline` gave to the JVM in `WriteSegmentsStage` are most likely that stage's own work. It merges and compresses on other threads than the task's, which end too soon for `trace` to follow. We tried to count them by name, and took that out again. In a load of 800,000 into `serve`, the collector had 3% of all CPU, and the profile was flat.

## A slow seed

The founding waits for every seed, and has to. A silent seed may hold the last copy of an earlier cluster, and [a voter with an empty disk](voters-with-old-disks.md) casts no vote until it has heard all the others.
Nothing has been changed while it waits, so the way out is to restart the nodes with other seeds. The error and the manual now say so. When we tried that, the ladder's founding read the seeds of the earlier try, and gave up. That is mended.
