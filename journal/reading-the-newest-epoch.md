# Reading the newest epoch: a round for each request, or a lease

The lease has been removed, since [a hidden pause leaves it in force](bugs/clusters/suspended-machine.md). Every request now waits for a round.

## The problem

No request may be answered from an older epoch than one that any client has seen (promise 3). A ZooKeeper read can be
stale even after `sync`, so a gateway needs a transaction that a quorum logged after the request began. At 2,000 queries a
second that is a lot of fsyncs on five nodes that have one core each, and other work to do.

## Both designs

- **Rounds.** Each request waits for a round that began after it did. Concurrent requests share one.
- **Lease.** A round that finds the pointer at rest is good for 300 ms, and is renewed in the background. The distributor
  marks the pointer as moving, waits 330 ms, and publishes. Meanwhile gateways fall back to rounds.

They are the same code: the first is `LatestEpoch.LEASE` set to zero. `bench/storage queries` has eight gateways
read 250 times a second each, with an epoch every 5 s. Five local nodes, on a 32-core Xeon VM at 2.3 GHz that was
shared with other work (load 60 to 65), so the CPU time is the better figure.

| | p50 | p99 | CPU of each voter |
| --- | --- | --- | --- |
| rounds | 2.1 ms | 13.6 ms | 426 ms a second |
| lease | under 0.01 ms | 8.0 ms | 46 ms a second |
| no queries | | | 10 ms a second |

Rounds would take 43% of the core on five nodes. The lease was kept. It costs each epoch 330 ms of waiting, which is why it
is not longer. By our count of rounds, most of the remaining 46 ms is spent while the pointer is moving.

A lease that gateways give back early would spare the wait, but the distributor would have to track every gateway, and a dead
one would cost the full term anyway. It was not built.

## A silent voter

A session leaves a silent voter only after two thirds of its timeout: 6.7 s of a 10 s session. The gateways attached to it would
fail queries for that long, and the loss of one node may fail none. So a gateway holds two sessions, on disjoint halves of the voters,
and repeats a round on the other after 100 ms. With each follower's node paused in turn, none of 64,000 reads failed and the
slowest took 114 ms. With the leader paused, reads failed for about 4 s (8,060 of them), of which 3 s is `syncLimit`.

## Later: leases are given back after all

On real machines the short lease cost more than it had here. Eight busy gateways renewed it 53 times a second, each time with an fsync
on five nodes and packets between them, and 300 would do so 2,000 times. So the design that we had dismissed was built (`Leases`). A gateway registers a
znode in the transaction that gives it its lease, watches the pointer, and deletes the znode when an epoch is announced. The distributor
publishes when no znode is left, or after a whole term; it then deletes the rest, so a dead gateway costs one term once.

The term could so grow to 1.5 s. A gateway now renews once a second, and a healthy epoch no longer waits 330 ms. Under 2,000 queries a second
on eight one-core VMs, a follower's voter went from 3.6-4.9% of its core to 1.8-3.3% (`coref bench --url ... --mentions 2000000`, during a
day; one run each, on hosts whose load varied).

The price: a node that is cut off goes on asking its peers for up to 1.5 s. That it still refuses within 3 s, a shard's read is now given up
after 2.2 s, not 4.
