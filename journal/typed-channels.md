# Typed channels: mail that no stage reads fails the pass

The figures are those of the commit "Type the channels, and fail a pass that would lose mail".

## The problem

A message reached the next stage only, and whatever that stage did not read vanished. A review put one empty stage after
`SampleSuperEntitiesStage`, and sent `serve` 100,000 mentions and three days. The service published 23,607 entities as settled, with no warning. `verify` found 37,637.

Sender and receiver shared only an integer from a list of 66, and each wrote its own half of the encoding. The integers had also been reused: `BOUND_MENTIONS`
carried more than a dozen kinds of message, so a stage that ran one step too early would have decoded another's bytes. The coming work on speed reorders and fuses stages.

## What we built

- A `Channel<T>` is a constant beside its type, with a name, an encoder and a decoder. There are about a hundred, since each kind of message now has its own.
- `Stage.channels()` says what the stage `reads`, `discards`, `sends` and `maySend`. A fused stage has the union, and each of its parts is held to its own.
- Three checks, since each sees something that the others cannot:

| check | when | what only it finds |
| --- | --- | --- |
| `StageOrder`, in each of the four runtimes | before a stage, in the distributor | A wrong order, although the input sends no mail. A stage that needs mail and follows none of its senders |
| `Exchange` | in each task | Mail on a `maySend` channel that has no reader. A reader that returns before it reads |
| `ChannelDeclarationsTest` | in the build | A channel that the bytecode of `run` can reach and `channels()` does not name, or the reverse, on branches that no test takes |

- A `ChannelException` ends the attempt, and is blamed on no share of the mentions. Otherwise the control pass, which runs no round, would succeed each time, and bisection would quarantine innocent mentions.

## Options

**How to say "there is no mail, so I skip the reader".** The plan does that in about ten places, by a counter. A check of declarations alone would refuse them all.

| option | why it lost, or won |
| --- | --- |
| The plan calls `expectNoMail(channel)` | It has to reach a next stage that the caller does not know, from code that has only plain `Workers` |
| The sender names the counter: `sendsIf(PAIRS, channel)` | Forwarding needs a second form, since a page's move sends assignments only if it had mail |
| **The sender says `maySend`, and the task checks** | One word. The branch that runs the reader has mail by construction, and a reader that needs mail is refused after any other stage |

**Where unread mail is noticed.** Tasks could report their channels in counters, and the distributor judge. That would hide more data in counters' names, and miss a reader that returns early.
So the receiving task throws. Its exception crosses to the distributor as any task's does.

**Numbers.** A list would keep a packet's channel in one byte, but every new stage would edit it. A 21-bit hash of the name takes three bytes for each packet, and none for a message.
Two of a hundred names collide once in 400 such programs. Loading the second then fails, and the test loads them all.

**Forcing a declaration.** An abstract `channels()` would have the compiler force one. But then a lambda is no stage, and it would force only that something is declared.
The test on the bytecode forces the right channels. It cannot tell reading from sending, nor which branch of a declaration applies. A task finds a wrong `reads` whenever it runs, with or without mail.

**An object for each message.** Receivers that group by key decoded one already, and most senders had one. The others now make one on rare paths, and four write with `Exchange.begin` and make none.
A test keeps each such writer in the file of its decoder. The hottest is that of the blocking keys.

## The mail that was being dropped

A probe had seen seven channels dropped. All were deliberate, and each is now discarded by name.

| old channel | where | why |
| --- | --- | --- |
| 3, and with it 1 and 2 | `Admission` | A small day is summarized in the task that stores it. If the model is then amended, it is summarized again |
| 4 | `Rounds` | The pairs of a search that has been futile for two rounds |
| 15 | `BlockingStage`, random placement | Pending probes matter only if no pairing follows |
| 35, 54, 60, 61 | `QueryIndex` | A pass that was to be the only one finds that the index is behind. The last pass reports all moves again |
| 61 | `SettleIds` | No entity has to change its id |

A salvage also left its counts of lost members unread on some shards, on purpose. It now reads them first. `InMemoryWorkers` kept an epoch's last mail for the next epoch's first stage, and now checks it.

## What it costs

Old and new ran side by side on a busy machine of 32 cores.

| | old | new |
| --- | --- | --- |
| CPU of 20 days of 3,000 mentions on a base of 100,000, with the query index, in memory; two runs | 13.73 s, 14.22 s | 13.64 s, 13.89 s |
| Bytes allocated in those | 8,220 MB, 8,186 MB | 8,265 MB, 8,247 MB |
| CPU of `resolve`, 163,500 ordinary mentions; three runs | 48.3 s, 52.4 s, 52.8 s | 48.9 s, 52.5 s, 52.3 s |
| The same, skewed | 50.7 s, 53.1 s, 49.6 s | 50.8 s, 53.0 s, 50.5 s |

Every table was the same after those days, and so were the bytes from `resolve` and all of `EpochDigestTest`'s digests.
Our first comparison ran one version after the other, and showed the new one 15% dearer. That was the machine's load, which had risen meanwhile.

## Wrong guesses

- We meant to refuse any reader whose senders had not just run. But `RouteMentionsStage` rightly follows `BlockingStage` when nothing was paired. The rule holds only for stages that do nothing without mail.
- We feared that the rare paths hid a lost message. Reading them found none, and nor did their tests.

## For a plan that fuses stages

`Channels` is a value of names, so it can be printed. Two stages can share a task if the second's `incoming()` has none of the first's `outgoing()`, and if the plan does not branch on the first's counters.
Mail is not all that orders stages: a part also sees the rows that the part before it has written on its shard, and nothing declares those yet.
