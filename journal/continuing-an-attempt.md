# A successor continues the attempt

**The problem.** On 32 real nodes, cutting the distributor's node off for 20 s made a day of 137 s take 278, since its successor began again. The aim is that no single fault costs a day more than 15 s.

**The floor** is the election, about 4 s, and the replay of the dead node's own shards. With four shards a node on four different holders, that is a quarter of one node's work so far: up to 7 s where tasks compute for 28.

## The design

Tasks are pure, and the driver depends only on the base, the cut and the stages' counters. So nothing has to be saved for a successor but the cut.

- Each shard keeps every stage's result under a *fingerprint* of the base and of all stages so far. It kept the results already, for the replay of lost workers.
- Every view carries the cut, and every order the fingerprints and digests so far (`AttemptState`). A successor asks eight workers for them.
- It runs the ordinary driver on that cut. Shards answer from memory, while the dead node's shards are computed in the same orders. The sum of the digests has to match the predecessor's.
- Where its stage has another fingerprint, each shard goes back to that point, and is mailed again. So an outdated note, a third distributor or a driver that differs costs time and never a result.

**Promise 5 holds,** since the old cut was taken after the same base was published. The requests for erasures are taken from the note too. With fresh ones, the epoch would count erasures as done that its cut does not hold.

**No blob of an earlier term is reused.** A deposed distributor may have listed the blobs of a failed attempt, and delete them whenever it wakes. So the stage that writes segments is always run again. A model is saved again too, and fingerprints compare models by version.

## What lost

| option | why not |
| --- | --- |
| The prototype: a note with every stage's counters, and then an ordinary replay. From a kill to the publish it took 9.3 to 10.0 s, against 14.2 to 17.6 | The note has to reach the other candidates after each stage, with reports from every shard. And it could not go back, so a model that was amended or a last stage with other limits ended it |
| The cut in ZooKeeper | One more write in each of a feed's epochs |
| Comparing serialized stages | Their bytes differ between a manifest that was built and one that was read. `Fingerprints` walks the records |

## Measured

`bench/day-under-faults ./coref PORT 7301 killed paused killed-distributor paused-distributor`: five nodes on an overloaded machine, days of 100,000 on 900,000 to 1.3 million mentions, struck after three quarters of a calm day. Seconds, one run each. The builds differ in more than this change.

| the day | calm | a plain node is killed | paused | the distributor's node is killed | paused |
| --- | --- | --- | --- | --- | --- |
| 1622d81b | 5.0 | 7.4 | 13.7 | 16.9 | 21.3 |
| now | 4.9 | 7.4 | 8.9 | 15.2 | 18.9 |

**A day of 5 s has little to lose, so this shows little.** We do not know why the last two cost as much as they did. In the checker, a kill just after the last stage of a day of 50,000 was followed by the publish after 6.4 s: 3.5 for the election, 0.5 to begin the term, 1.6 for 31 stages with the dead node's shards, and 0.8 to write and publish.

The checker struck in the middle of a day, in its last stage, after it, and twice in a row. The successors took over 49 of 50, 33 of 34 and 32 of 32 stages in the late cases, and no promise was broken.
In `SuccessionTest` a real epoch runs not one task twice when only distributors die. The seeded simulation continued 7,918 attempts in 5,000 histories, half of them with changed stages and among other faults, each with the results of one process.

## Wrong guesses

- **The attempt was kept only until the next one began.** An epoch with a decision or an erasure lists those in an attempt of its own, just before the publish. The checker's first run killed a distributor there, and lost the day. An attempt is now kept through any that has a single stage.
- **A new view dropped all mail that no order had confirmed.** Between two stages that sent a whole stage's mail again. The view now names the stage whose mail is complete.
- The second successor ran the control pass, which looks for mentions that kill a distributor. It is now put off until five attempts have failed.

## Two nodes at once

On 32 real nodes, the distributor's node and another were cut off. The successor was elected after 4 s and continued 12 s later, and 105 queries failed at sound nodes. The checker's `cut-distributor-and-plain-node-mid-day` showed the same 4 and 12.4 s on six nodes, when the two served the same shards.

- **6 s were a wait for a worker of those shards,** until their sessions ended, although the third owner had the files. A successor that has an attempt to continue now waits only for a shard that nobody in reach can run. In `SuccessionTest` that takes an epoch from 19 simulated seconds to under 10.
- **Queries asked only the two servers,** and went elsewhere only once both had failed, which a silent one does late. They now ask the third owner after an eighth of their deadline. With two such nodes of five paused, 18 of 200 look-ups failed in 0.3.0, and none now; the slowest took 0.56 s.
- 3 s pass until the second node counts as silent, and 3 s in replaying the shards. Both remain.

Neither fix helps where [derived tables have two copies](two-copies-of-derived-tables.md). The real day lost 58 s, so most of its loss is not explained by this.
With `derived-copies=2`, the checker's `split` of five nodes stopped epochs for 85 s, and 842 of 6,222 queries failed on the larger side. No promise was broken.
In the checker's days the successor also spends 9 to 10 s before `SummarizeMentions`. We take that for the fit of a corpus that has grown many times over, and have not confirmed it.

## What stands in the way

- An epoch that is past its first pass begins again, and so do a purge and a rebuild. That concerns loads.
- The last stage is repeated whole.
- **At 1,000 nodes we estimate 20 to 25 s, which misses the aim.** The next in line waits 7.5 s there, and a barrier without work took 0.3 s on 500 nodes, for each of some 30 stages. It opens its connections to the workers before it is elected, which we could not time. None of this ran on more than six nodes.
