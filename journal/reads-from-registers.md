# Reads from registers, with no clock and no fsync

Later, [rounds came to ask a majority first, to be shared through relays, and to run beside the reads](cheaper-queries.md).

## The problem

Each request must use the newest epoch and the newest table of users. Since [leases failed on a suspended machine](bugs/clusters/suspended-machine.md), a gateway proved each with a ZooKeeper transaction.
An analyst's 500 searches made ZooKeeper log 1,136 transactions. They all pass through one leader and every voter's disk, at any size of cluster. And while the leader was silent, queries failed for about four seconds.

The least that any design without a clock needs is one message to a majority and back, begun after the request. That takes no disk and no leader.

## The design

Each voter's process has a *register* in memory. Its *value* is the pointer, the newest outline, the users and the list of voters, as they were at one moment.

1. A register gets its value from ZooKeeper, by the transaction that gateways used to make. It starts empty, and answers nothing until then.
2. A gateway asks all voters for the hash of their value. It uses a value as soon as a majority of *that value's own* voters have named it. It fetches only the parts that it lacks, from a voter and not from ZooKeeper.
3. A writer commits, and then *announces*: it has a majority load anew. Only then does it confirm the change, take the next cut or delete what it has retired. If it dies first, each voter notices the change in its own tree within about a second.
4. If no majority agrees, the gateway tells those that are behind whom to copy. They copy only within one term of ZooKeeper's.
5. A register is silent from when its voter accepts a new list of voters until it has loaded that list.

Registers only advance, and two majorities of one list meet. So no read finds less than an earlier read or announcement. A majority of the old list accepts a change before it commits, so by rule 5 the old list confirms nothing afterwards.
Timers only cause retries and failures. A restore, a salvage and a purge need no rules of their own: they publish, retire and change users through the same three calls. `EpochFloor` judges every epoch, as before.

## Options that lost

They were reasoned through or planted in the model. None was built.

| option | why not |
| --- | --- |
| Writers push values, and a restarted register copies a majority of the others | A register can confirm a write and restart before the writer has its majority. The write is then in a minority. The model finds this |
| A reader takes the newest value of a majority | Without a write-back, the next reader may find an older one. The model finds this too |
| The reader writes that value back itself | With three voters, an unconfirmed change of users can be lost with two disks. A suspended gateway could bring it back later, and it would outrank what has replaced it. Hence rule 4 |
| No announcements: each voter tells the last change that it has logged, as in Paxos quorum reads | Writers need not cooperate. But if the leader dies with a change under way, reads wait for the election, and a busy cluster changes the pointer three times an epoch |
| Registers hold only numbers | A gateway that has not yet seen the newest epoch would need ZooKeeper for it, during the election |
| Registers empty themselves in each new term | Simpler than rules 4 and 5, but reads would wait until the voters' sessions are back |
| Ask three voters, and the others only when one is late | It saves two fifths of the messages, and puts that delay into the p99 |
| Read the shards during the round | It would hide one round trip, but do work for a token that is not yet checked. One round for both the token and the epoch saves as much |

## How it was checked

- `RegisterModelTest` visits every state of four machines, two commits and a change of voters: about a million for each order of the two. It finds all five planted bugs. A first version with three commits and a slow load on every machine had not ended after ten minutes.
  The rules were argued first, and the model was written beside the code. It found nothing new.
- `RegisterSimulationTest` runs the real classes on a simulated network and clock, with restarts, suspensions, lost messages, dead writers, changes of voters and writes that are lost with two disks. It finds all six planted bugs.
- `RegisterFaultsTest` uses real voters. `cases/voters/queries-during-an-election` pauses and then kills the leader under a steady feed: none of 2,077 searches failed.

## What it gains

Three nodes shared three cores of a busy machine, so trust the counts and CPU times more than the latencies. They held 2,000 mentions, and clients repeated one search with a personal token.
Each cell has two runs, made in turn. CPU is that of all three voters, with their idle work. The later commit also has other changes, so only the transactions are this design's alone.

| | before | after |
| --- | --- | --- |
| one client: transactions a query | 2.08, 2.08 | 0.01, 0.00 |
| voters' CPU a query, ms | 4.86, 4.64 | 0.86, 0.50 |
| median, ms | 5.30, 5.02 | 1.24, 0.89 |
| p99, ms | 11.47, 11.44 | 5.06, 2.33 |
| twelve clients: voters' CPU a query, ms | 1.75, 1.76 | 0.37, 0.23 |
| a follower falls silent: p99, ms | 19.82, 19.04 | 9.92, 5.14 |
| searches are logged, twelve clients: transactions a query | 3.96, 3.96 | 2.52, 2.49 |
| their median, ms | 72.62, 93.10 | 107.95, 94.48 |

Logged searches became slower here, where every node is a writer. The cause was not found; a guess is that queries no longer warm up ZooKeeper's code for writes.

In the first version an idle distributor announced five times a second, and each question woke two of a voter's threads. That cost 144 transactions during 500 queries, and 2.2 ms of CPU a query. With both mended it was 32 transactions.

## Logged searches

They still go to znodes, for five transactions a write. The plan was a stream like the ingest log's, but that too records each append in ZooKeeper, because [a bookie with an old disk](voters-with-old-disks.md) cannot be trusted to say where a ledger ends.
A stream for each gateway would also end the one order of the trail, and make each reader of it ask a thousand streams.

Instead, gateways hand their entries to the three that already write small requests to the log (`AuditForwarder`). Each makes one write at a time, so at most three transactions are under way for logged searches, at any number of nodes.
If a writer is late, the gateway stores the entry itself, and the trail may have it twice.

## What stays

- If the leader dies while the list of voters is being changed, reads wait for the election.
- An older epoch that a gateway has not cached, and a stack that a server has not loaded, still come from ZooKeeper.
- A machine that is put back to an old snapshot *of its memory* has an old register, and does not know that until its tree has caught up. It does harm only if enough others lag at the same value to make a majority with it.
