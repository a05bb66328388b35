# What a query waits for in a large cluster: its relay

## The problem

On 160 real one-core nodes, queries during the days took 30 ms at the median client's p50, and 138 at its p99. The limit is 100.

**A wrong guess:** that they waited for the slowest shard. The hottest name, whose reply is cached and asks no shard, took at most 4 ms less at the median than all queries did, at the sound clients that we looked at. So nearly all of the time was in the client, the gateway and the round that confirms the epoch.
Those gateways used [relays](cheaper-queries.md#relays), which begin a round every 20 ms. The code and the traces showed three faults:

- A gateway had one read under way at a time. A query first waited for that one to end, and its own call then waited for the relay's next round.
- Two of the nodes that served as relays lost about 30% of their time to their hosts. A gateway went back to a late relay as soon as it had answered.
- Connections to voters and relays closed after 5 s. So a query whose relay was late often began with three handshakes.

## What changed

| change | why it is safe, or what it costs |
| --- | --- |
| **Reads through a relay overlap.** The next may begin after half of the relay's interval. The pointer and the users are read without holding a thread | Each read still begins after its request. A later read's value also serves the earlier ones. Reads that ask the voters directly still go one at a time |
| If the relay is late, one round serves all reads under way | It begins after all of them |
| **A gateway stays with one of its first two relays until that one is late** | The quickest relay gets at most twice its share |
| Those connections stay open for a minute | A voter keeps more idle connections |
| A changed value passes the `EpochFloor` without a second round | One below the floor may only have been overtaken, so that one is read again before anything is refused |
| A shard server that loses again is asked last for twice as long, up to 32 s | On 500 nodes a busy gateway asks each every 3 s, so the 2 s had always passed |
| Other nodes' reads go to a pool | One that waited for the disk held up the event loop, which also takes a relay's calls. Narrowed searches have a p99 of 200 to 760 ms on real nodes. It costs a wake-up |

## What it gains

`RegisterSimulationTest` runs the real classes on a simulated network, where a message takes 0 to 2 ms. Four gateways read 67 times a second each, for 5 s. In the second column their first relay stalls for 60 ms in every 200.

| the wait for the round: p50, p99 in ms | a sound relay | a stalling one | calls to the sound relay; from it to the voters |
| --- | --- | --- | --- |
| before | 29, 41 | 30, 64 | 1,003; 762 |
| overlapping reads | 15, 26 | 16, 44 | 1,332; 759 |
| and leaving a late relay | 15, 26 | **16, 26** | 1,332; 759 |

The other changes were not timed by themselves.

**On 64 real nodes,** with 2.5 million mentions each, four clients asked 50 queries a second each. No query failed during the days. There is no run of the earlier code with such queries on those machines, so these show the state and not the gain.

| during three days | each client's p50, ms | its p99 |
| --- | --- | --- |
| `114a1fbcc` | 19, 19, 22, 26 | 88, 97, 101, 166 |
| `3927f478c`, with nearly full disks and merges | 18, 19, 22, 22 | 92, 95, 115, 149 |

At the two gateways that we looked at, 99% of the waits for the round were under 50 ms in the first run. The rest of the tail is in the shards and the client.

**Queries during a feed** [had been slower than in 0.3.0](queries-on-cold-cores.md#queries-during-a-feed), and no longer are. The two versions ran in turn on an otherwise idle VM of 32 cores. The first pair passed our limit of three minutes, and has no figures. The host was busy during the first run of 0.3.0 below.
We did not separate these changes from [the slower warm-up](warm-workers.md#the-servers-warm-up-slowed-a-feed).

    coref bench --nodes 24 --first-cpu 0 --mentions 300000 --day-mentions 30000 --days 1 --queries 240 --seed 68101 \
        --warm-up 3 --pace 1200 --pace-seconds 15 --set idle-search=off --no-verify

| p50, p99 in ms | `1622d81b` | `114a1fbcc` |
| --- | --- | --- |
| during the feed | 11.0, 58 and 7.0, 52 | 7.1, 35 and 6.5, 38 |
| during the day | 15.2, 70 and 9.4, 52 | 11.5, 47 and 10.3, 37 |

## What it costs

Eight local nodes had 64 shards and 600,000 mentions, on a machine of 32 cores at a load of 70 to 140. Each figure is from a spell of 10 s on warm servers, or from a list of 4,800 rows. The two builds also differ by other work.

| | `2cb2c6cc0` | `114a1fbcc` |
| --- | --- | --- |
| all voters' CPU at 200 look-ups a second, ms a second. Idle, they take 190 | 385, 390 | 377 to 403 |
| at 2,000 | 365, 377 | 353 to 382 |
| the servers' CPU at 2,000 | 1,940, 2,010 | 2,300 to 2,750 |
| their calls a second | 2,750, 2,840 | 3,180 to 3,400 |
| the median look-up, ms | 9.8, 10.6 | 7.4 to 9.7 |
| screening: the servers' CPU for a row, ms | 3.5, 3.6 | 4.0 to 4.3 |

So a very busy gateway makes a sixth more calls, and screening takes a sixth more CPU. One spell at 2,000 a second, on servers that were still cold, had a median of 12.7 s and no failure. We suspect our client, which opens a connection for each query that finds none free, and did not confirm it.

## What lost

- **Reading on the event loop when reads come in a batch.** We had blamed the pool for the cost of screening. That took it only to 3.9 and 4.0 ms. The commit after "Try reading on the peers' loop when reads come in a batch" removes it.
- **On paper: staying with any relay until it is late.** Nearly half of all calls could end at the quickest, and each stage of a day would then wait for that node.
- **On paper: a shorter interval.** It gains as much as overlapping does, but doubles the rounds on the relays' and voters' cores.
- **On paper: asking the copy that has been quicker.** The first copy runs the shard's tasks, so its pages are the warm ones.

## Cold servers

The servers' warm-up asked for one of over 65,536 parts of a snapshot once that had 98 million mentions. It was refused, and ended. That is mended, and was not run on real nodes since.

It still waits for a load to end, and does not run above 128 nodes. After a load or a restart of those 64 nodes, the first 10 to 20 s of queries had a p50 of 0.5 to 8 s, and some failed. We take it for interpreted code in the client, the gateway and the shard servers at once.
A warm-up during the load would open a connection between each two nodes, and we could not try that on hundreds of machines.

## The aims

| | aim | today | what stands in the way |
| --- | --- | --- | --- |
| calls between nodes, for the analysts' mix | 6 | 7.8 | 2.5 to 3 are the round. Searches for similar names make half of the rest |
| CPU of a query | 5 ms on real nodes | here 4.0 for a look-up, 4.4 for a name, and 8.6 for that mix | Each call's fixed cost. Not measured on real nodes |
| p99 during a day, on real nodes | 50 ms | 88 to 166 | We think cold pages, and hosts that stop a machine. A cached reply alone has over 60 |
| a day beside 10 queries a second for each node, against one without | 1.15 | not measured | It needs real nodes |
| the voters' CPU at 2,000 a second, against 200 | at most 2 | 0.9 to 1.0 | |
| screening, rows for a second of the servers' CPU | 300 | 240, on a busy machine | A row makes about 39 reads |

The first two rows are from one run of `coref bench --nodes 8 --shards 64 --mentions 600000 --days 0 --queries 100 --mix analysts --query-costs --seed 6803`, at a load of about 70. The mix is timed first, so it includes the most compiling.
