# Names and layout

## The problem

A review read the code cold. Of 600 classes, 154 had a metaphor or a bare word for a name (`Docket`, `Hear`, `Rations`), and 65 names
were declared more than once. Two packages were heaps of 60 and 47 classes. Nothing was called a factor, the super-entity was a nested
record, and the distributor's loop was in the module `store`. Table ids were literals in 15 files. A parser and four caches were written
by hand, and the journal gave no reason.

## Names

We renamed with a program that used the Java compiler's own symbols, from a table written by hand, in three commits that do nothing
else: `79fb1323` moves classes, `a05070a3` renames about 830 types, and `3e003f4e` about 2,200 methods, fields and variables.
`git log --follow` crosses them. **Entries written before these commits use the old names.**

- `coref resolve --shards 4 --seed 3` gave the same bytes before and after, on 100,000 generated mentions (seed 1717) and on
  febrl3, historical_50k, ofac_sanctions and fec_committees. The upgrade test passed with its fixtures untouched.
- A renamed variable can hide a field and still compile. So we listed the declaration that each use refers to, before and after. The lists were equal.
- Names that something outside depends on stayed: `LedgerFolders.Factory` (ZooKeeper stores it), `Main`, `SparkResolve`, the names of
  tables in segment files, and the fields of the API.
- **One thing changed for users.** An epoch's report names its stages by their classes, so `Own` there is now `SampleSuperEntitiesStage`.

No two top-level types share a name. We kept eight names of nested types that repeat, such as `Table.Kind` and `Move.Kind`: they are read
with their outer type, as `Map.Entry` is.

## Layout

| option | |
| --- | --- |
| A module for each box of the design: codec, dataflow, index, query, epoch and so on | not built. More `pom.xml` files, for boundaries that a test of packages enforces as well |
| Keep the nine modules, and only divide the packages | not built. The distributor would have stayed in `store`, and the benchmark among the commands |
| **Three new modules, `query`, `distributor` and `tools`, and packages named after the paper** | chosen |

The price is visibility. Dividing a package makes some of its members public: the moves made about 660 declarations so.

`ArchitectureTest` keeps the layout: what each module may import, no circle of packages, at most 25 classes in a package, and a
`package-info.java` in each. It earned its place at once. A feature written between the rehearsal of the moves and the moves themselves
had tied `stages.admission` and `stages.fitting` into a circle (`2e0eb8e8`).

Every table and every channel is now declared in `inference.schema`, and the test also keeps their numbers apart. Gathering them showed that
ten channels shared a number with another, which was safe only while their stages never ran side by side. The tables of the query index are
declared there too, although only `query` uses them: all tables share one range of ids, and one list is worth more than that boundary.

Three helpers wrote files atomically, and `DurableFiles` now does it for all. So `resolve` syncs its output, and `serve`'s manifests can
be read only by their owner. `ThreadPools` makes the threads of the store and rethrows their failures. We did not merge the gateway's
`BoundedThreadPool` into it, which refuses work when it is full, or the client's `ParallelTasks`, which makes its caller wait.

## The quick tests

Leaving out only the tests that start a cluster was not enough: 847 tests took 7:22 and 33 CPU minutes, on a 32-core AMD EPYC VM with a load of 50 to 65
from other work. Without ten more classes, and with only the JVM's first compiler and the serial collector, 772 tests take 2:05 and 5.3 CPU minutes
(the load fell from 77 to 26 meanwhile). We did not measure the changes apart, or on a small machine.

## Libraries in place of our own code

Hardware: a 32-core AMD EPYC VM, busy with other work, so these are CPU times and counts.

**The short cut for plain JSON lines** (207 lines, last in `2e0eb8e8`), against Jackson alone:

    coref generate --mentions 500000 --days 1 --seed 1718 --out corpus
    time coref resolve corpus/base.ndjson --out out.tsv --threads 2 --shards 4

| | the short cut | Jackson |
| --- | --- | --- |
| `MentionJson.parse` in a loop, µs a line, three passes | 0.98, 0.86, 0.64 | 3.17, 3.13, 2.70 |
| `resolve`, CPU seconds, four runs side by side | 91.0, 87.7, 88.3, 90.8 | 91.7, 91.5, 87.3, 87.1 |

It really was three to four times as fast, and that is 2 µs of the 490 that a new mention costs in the main job. We deleted it.
The loss is largest in a bulk load, where a gateway takes about 17,000 mentions a second: some 4% of its time, by arithmetic and not measured.

**The four caches.** We expected Caffeine to replace them all. But it admits by frequency, and our keys hold an epoch: what was asked most
is what will never be asked again. We replayed each cache's pattern against Caffeine 3.2.3 in a throwaway loop, with 200 uses of each key:

| loads | least recently used | Caffeine | now |
| --- | --- | --- | --- |
| models: 21 in turn, two at a time, room for 4 | 21 | 21 | Caffeine |
| manifests: 201 in turn, room for 8 | 201 | 201 | Caffeine |
| one giant entity's summary of 5 MiB in 20 epochs, room for 8 MiB | 20 | **3,801** | ours stays |

The first column is by reasoning: each key is loaded once. Caffeine kept the first epoch's summary, and refused every later one.
The cache of responses is emptied at each epoch, so frequency is the right guide there, and it is Caffeine's too.
