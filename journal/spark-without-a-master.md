# Spark without a master, and tasks that stay with their shards

**Overtaken:** epochs now run [as ordinary jobs on a stock Spark](stock-spark.md). There are masters and workers, and no private class is used.

Since this was written, [the exchange](one-exchange.md), [the rule for slow nodes](slow-nodes.md) and
[the failover](losing-a-node-at-peak.md) have been replaced.

**The problem.** A node has one core and 4 GiB for all of its JVMs. Spark's standalone mode adds a worker
JVM to each, and a master that must not be a single point of failure. The early trial had also found
three traps: a paused driver kept every executor (9 runs of 9), a worker that was restarted after a partition
could be refused and then exit, and with no locality wait 12% of the tasks strayed from their data.

## Who starts the executors

| | JVMs added | after the leader is lost |
| --- | --- | --- |
| masters with ZooKeeper recovery | a worker on each node, a master on several | two elections, and the old application has to be unregistered |
| a master inside the elected distributor | a worker on each node | workers restart to follow it, then start executors |
| **no master** | none | executors restart and join the new driver |

The first two were weighed on paper only. Our first plan was the second. But a master decides which
application gets which cores, and we have one application that wants one executor on every node. The
supervisor already keeps processes running, and ZooKeeper already says who leads. Spark on YARN and Kubernetes
has no master either, and the same interface takes 40 lines (`NodeClusterManager`). Scheduling, retries,
speculation, the shuffle and recomputation are still Spark's.

An executor watches the znode that names its driver, and exits when that changes. That is all it takes
to rob a paused driver. A distributor likewise exits when its term ends, so no state outlives a term.
A standby candidate is 100 MB resident, and used 0.2 CPU-seconds in four minutes.

The price: we use classes that are private to Spark in Scala, so an upgrade needs a look. And a failover
restarts every executor, whose first epoch is cold: 7.0 s in place of 1.4 s in `MainJobTest`.

## Pinning

Spark treats locality as a wish. Once a stage's tasks are all launched, a speculative copy goes to any
idle executor, which would have to fetch the whole shard first. And it never speculates within one host,
so a cluster on one machine would not speculate at all. We considered giving nodes addresses in 127/8
(Linux only), and having strangers refuse tasks (a busy loop). Instead one overridden method caps the
locality level, and an executor registers with its node's id as its host. A task names its runner as an executor and
the second holder as a host, and Spark's own delay scheduling does the rest.

A hard pin can leave a task with nowhere to run, and Spark then waits for ever. So a job in which nothing has
run for 3 s is cancelled and submitted again with new locations. Spark keeps what was finished.

## Where a stage's writes live

Later stages need them at home, and a retry needs them elsewhere. They go into the shuffle as one more
partition, and the executor also keeps them in a cache of a quarter of its heap. Every stage declares every
earlier one that wrote as a dependency, so Spark recomputes exactly the lost node's tasks. We did not build
replication of writes to the second holder: it would cost in every epoch what this costs only after a failure.

Mail and writes share a file, and so both stay until the epoch ends: 645 MB a node for an epoch of 200,000
mentions a node. We had planned for 200,000 a *shard*, four times as much, and lowered the backlog limit.

## Slow nodes

Speculation rescues one stage for a second or more, and an epoch has 25 to 45. So a node that is late in
three stages is rested for a minute. The first rule (`c810c1b`) judged a node by its *quickest* task, so as not
to blame it for a heavy shard. It failed twice in one trial. With nine busy loops on the node's core it never
fired, we believe because short tasks still got the core at once. And it rested an executor that had merely restarted,
which then had no work to warm up on. Now a node is judged by the mean of all but its slowest task, and not
during its first 40 stages.

## Faults, measured

Eight VMs of one core and 4 GiB (AMD EPYC; their network is a tunnel that uses the same core), a base of 2 million,
days of 60,000 under 2,000 queries a second, one run each:
`coref bench --url ... --total-cores 8 --mentions 2000000 --days 3`. No query failed and no answer was wrong.

| fault | commit | that day | a normal day | the next two |
| --- | --- | --- | --- | --- |
| a node cut off in the epoch's last stage, the worst moment | `d71ed04` | 33.4 s | 13 s | 20.7, 19.2 s: it returned, cold |
| an executor stopped for 90 ms of every 100 | `59f080e` | 16.4 s | 12 s | 11.5, 9.8 s |
| the distributor paused for 30 s, 8 s into the day | `59f080e` | 74.0 s | 12 s | 30.8 s |

The last is 62 s late, and misses the 60 s that we allow. The election took 10 s and the executors joined 9 to 16 s later. The
rest is a cold cluster: the epoch took 47 s in JVMs that were still compiling, beside the queries. Executors that outlive their
driver would mend it. We chose the restart because it is simple, and had not guessed its price on one core.

Lowering the priority of executor and distributor for the queries' sake then made it worse. On eight such nodes at peak load (`7188f04`) the
independent checker saw a new leader take 28 and 46 s to start Spark, and an epoch over 90 s late. Both now start at the normal priority, and
lower it after their first epoch. In the same test (`e79fa40`) Spark then started in 9 s, but the cold epoch, by then of 120,000
mentions, took 88 s: still 97 s late ([the checks of 0.1.0](checks-of-0.1.0.md)).

With the distributor's whole node killed (`MainJobTest`, five nodes on one 32-core Xeon VM), the election took
10.5 s, the executors had joined after 14 s, and the epoch was published after 20 s.

## What we got wrong

- **`spark.authenticate` does not close the port.** The independent checker got an answer to a stream request
  with no login. Streams are bound to the connection that opened them, so nothing could be read, but a stranger
  could also make Spark buffer a frame of any size. `Doorkeeper` now hangs up on anything but a short login. Our own
  test of the ports had tried only remote calls. It did find the bookie listening on every interface.
- **Full disks come all at once.** A base of 10 million did not fit on eight disks of 8 GiB. The bookies kept
  their reserve, but shuffle and segment files took it on every node in the same stage, voters exited, and
  ZooKeeper was gone for 85 s. Those files now leave 128 MB (`DiskReserve`). We then filled all eight disks to
  170 MB in the middle of a day: two attempts at the epoch failed, no voter exited, no query failed, and the third attempt was published.
- **Blame and resignation made that worse.** A failed task marks its executor, and with most marked, the
  rest would fetch everybody's shards. Three failed epochs made the leader resign, and a new leader starts the retention
  anew, so that the garbage that filled the disks might never be collected. Both rules now stand back when most executors fail.
