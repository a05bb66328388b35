# The order of the modules

## The problem

The modules depended one way, but not in the order of the design. Counting the imports between packages showed three things.

- `store` took most of what it needed from `inference.dataflow` and `model.codec`, which have nothing to do with the search or the model.
- `cluster` held some 30 packages: settings, calls between nodes, ZooKeeper, BookKeeper, the replica store, the workers and the supervisor.
- `server` depended on all of `cluster`, because of one package that wires a node together. Otherwise it used only the event loop, one exception and the reader of certificates.
  It also held the Java client.

[Names and layout](names-and-layout.md) had decided against more modules, since a test of packages enforces boundaries as well. That was half right.
The test kept cycles out, but three classes of the server had come to name their threads with Curator, and TLS read its files with ZooKeeper's parser.
What is on the class path gets used.

## The modules

| was | is |
| --- | --- |
| `inference.dataflow`, `model.codec` | `dataflow`, `dataflow.codec` |
| `cluster.config` | `config` |
| `cluster.rpc`, `cluster.tls` | `rpc`, `rpc.tls` |
| `server.client` | `client` |
| `cluster.zookeeper`, `register`, `placement`, `process` | the same under `coordination` |
| `cluster.bookkeeper`, `replicas`, `manifests`, `log`, `storage` | the same under `replication` |
| `cluster.workers`, `stragglers`, `warmup` | `workers` |
| `cluster.node`, `election`, `restart`, `voter`; `server.node` | `node`; `node.server` |
| `cluster.patches.*` | `patches` under `rpc`, `coordination` and `replication` |

Earlier entries use the old names. `git log --follow` crosses the commit "Put the modules in their natural order".

| question | chosen | why |
| --- | --- | --- |
| Do the settings belong to `rpc`? | no, a small module of their own | `rpc` needs them, but nobody would look for them there |
| Is `client` above `server`, or below? | below | 18 of the server's test classes use the client, and the client needed only four constants and `Revisions` of the server |
| Is the voter's process part of `coordination`? | no, of `node` | It fills its register with the epoch pointer and the users, whose layout only `replication` knows |
| Where do the storage's fault tests go? | in `node`, under the storage's package | They start real nodes, and use classes that are not public |

**One class keeps its old package.** BookKeeper stores the name `coref.cluster.bookkeeper.LedgerFolders$Factory` in ZooKeeper, and loads it by that name.
Rewriting that znode at an upgrade would have been a migration for the sake of a name.

**The price** is 19 `pom.xml` files in place of 12, and ten lines in `Identity` that find the blocks of a PEM file. Maven now picks Commons Codec 1.19 and not 1.18;
the moves changed no other library of the release.

## Libraries

| our code | library | outcome |
| --- | --- | --- |
| copies of records that list up to 16 components by position | RecordBuilder | taken for `InferenceSettings`, `ResolutionState`, `ModelRef` and `Provenance`, which saves 195 lines. It runs only in the build. Where a record is made from nothing, the constructor stays, since the compiler then notices a missing component |
| a FlatBuffer parser in `ArrowZones` | `arrow-format` | taken, which saves 38 lines. The limits on depth and on the number of fields stay, since the library does not verify a buffer |
| the formula of a backoff, in seven classes | Failsafe | not tried: five of the seven do not retry a call, but ask an injected clock whether a delay is over. `ExponentialBackoff` has the formula once, though the code is 16 lines longer for it |
| `StrictGzipInputStream` | Commons Compress 1.28 | not taken. It refuses a file that is padded with zeros, which the test requires to be read. It also reports a cut header as a plain `IOException`, so a bad file could not be told from a bad disk |

## Large classes

| class | lines before | what left it |
| --- | --- | --- |
| `Summary` | 805 | `SummaryScore`, `SummaryCodec`, `MentionSummarizer` |
| `BuildAttempt` | 535 | `AttemptInput`, `AttemptDiskSpace`, `DraftSnapshot` |
| `CorefClient` | 521 | `RetryingSender`, `ResponseReceiver`, `ClientJson` |
| `RestoreClient` | 475 | `SliceUploader`, `RestoreOutcome` |
| `ClusterAccessStore` | 459 | `RecentAuditRecords`, `AuditArchives` |

`Summary` is in the sampler's inner loop. So its parts are static methods over fields that the package can see, and not objects that it points to.

    coref generate --mentions 100000 --days 1 --seed 3701 --out corpus
    coref resolve corpus/base.ndjson --out out.tsv --threads 2 --shards 4 --seed SEED

| seed | CPU seconds before | after the moves and the split | output |
| --- | --- | --- | --- |
| 1 | 25.1 | 24.2 | the same bytes |
| 2 | 26.8 | 27.3 | the same bytes |
| 3 | 26.0 | 25.9 | the same bytes |

The two ran in turn, on a 32-core VM that was busy with other work.

## Copies and dead code

A search for runs of four equal lines in the product's Java found little beyond the copies of records: mostly fields, options and the signatures of overridden methods.
What looked like a copy of `MentionByIdQuery` answers another question, and shared only how it finds its shard and writes its id. That is now `ShardQuery.ByMentionId`.
Three methods had no caller in the product. We found no code that is kept only for old programs: what speaks of an older version reads stored data, or refuses with a message.
