# Giving a node up early, and taking it back

**The problem.** On 32 real nodes one loss of power cost a day 36 s, of which the replay took 18.8. A large cluster first waited 9 s for a silent worker. No node could return within a pass, and one that had been restarted was dropped four more times.

## The changes

| change | what it gains by itself |
| --- | --- |
| Sent mail is kept in the order of its recipients, and only the chunks for a moved shard are read | Every node read all that it had sent, 430 MB in a day, mostly from disk. It now reads about one chunk of 128 KB for each stage, own shard and lost shard: about 66 MB. That is counted, not timed |
| A lost node's shards go to the least loaded holders, the third included | Two of them on one node doubled the replay |
| A row's leader gives a node up after 2 s of silence (`SilenceWatch`) | 1 s in a small cluster, and up to 7 s from 1,024 shards on. In simulation a stage with a paused node takes under 2.5 s |
| A node keeps its results while it is away, and takes its shards back if that is cheaper than ending the replay (`AbsentNodes`) | In simulation, a pause of 4 s late in a pass costs about 5 s. The replay alone would take 12 |
| An idle connection is pinged before it is used (`CheckedTransport`) | A restarted node is no longer dropped |

**False alarms** are what kept the timeout long: among hundreds of workers, some sound one is often silent for seconds. One now costs two views and a part of a replay, and doubles the limit for ten minutes. So a cluster that pauses often has at most three, and then waits as long as it used to.

## "Hung up"

A machine that loses power closes no connection. Its peers keep theirs for up to 500 idle seconds, which matches the last of the four drops, eight minutes later. Each peer's first call then met a reset, and blamed the node, which left the attempt before the other peers had found out.
The simulation now models that, and `ResidentFaultsTest` fails without the ping. We did not repeat it on real machines.

Repeating the failed call would have been simpler, but a relay labels its batches with the latest stage that it has heard of, so a late copy could pass for the next stage's mail.

## Not done

- **A node that is back late gets no shards until the next pass,** unless another is lost. It would replay its four shards in a row while all wait, to relieve four nodes of one each. That pays only if it has missed less than a quarter of what is left. Catching up in the background would gain at most a quarter of the rest of the day.
- Each replayed stage is a barrier of all nodes. One order that sends all past mail at once would save about 4 s on 500 nodes, by our estimate.
- A node that is silent but still live is sent copies of new segments until its session ends.
