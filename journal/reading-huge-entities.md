# Reading a huge entity in bounded memory

**The problem.** An outside check of `f378582` grew one company to 20,000 mentions with 15 million distinct values, on a
cluster of three. At 10,001 mentions (15,001 with other seeds) one request for an explanation ended a node's server, whose
heap is 384 MB. We then went through every read.

| read | what grew with the entity | now |
| --- | --- | --- |
| explanation, reconcile | the shard loaded the entity's row and copied the summary out of it; the gateway unpacked that, and held the summaries of all the candidates at once | the row is streamed; a summary of over 8 MiB is not read; long ones are scored one at a time |
| a page of an entity | the shard loaded the whole row, summaries included, to get at the list of pages in front | the row is streamed, and only the wanted pages are kept |
| a read of a *neighbouring* entity | a false positive of the key filter loaded the block that would hold the key, which may be a giant's | the index already knows that block's only key |
| changes | an entity that fell apart was one entry, with a share for each piece | at most 1,000 shares an entry, about 10,000 a page and 16 KB a row |
| search, mention, conflicts, decisions, exports | nothing: profiles are short rows, and the rest is paged by bytes | unchanged |

A mention's own list of decisions is still read whole, at 8 bytes each. It grows with the decisions, and not with the entity.

## Where to bound the row

Only the third of these was built. We chose by reading the code, and have no figures for the others.

- **A small copy of each giant's member list, kept by the directory.** The directory hears only of entities whose mentions
  changed. An entity is also rewritten when it is sealed again or rescored, and the copy would go stale.
- **Moving large summaries to a table of their own.** Every stage that reads an entity would change, and so would the format.
- **Streaming in the segment reader** (`Rows.parse`, `LargeRow`; `5f640b3`). A large row already has a block to itself. It is read in chunks of
  64 KB, and the parser's result is used only once the whole block has passed its checksum. No format changes.

That has two costs. A read of a giant still takes *time* in proportion to its row, because of the checksum. And a row of 1 MiB
or more is no longer stored as a [patch](patches.md), since applying one needs the whole row. An epoch that touches such a giant
now writes all of it, where before about every third did.

We first meant to read only a prefix of the row, since the members come first. That is not enough: an entity that grows
a little in each epoch gains a page each time, so the list of pages has no bound either.

## What to answer above the limit

The contract says that `gain` is what the score would lose, so we do not estimate it: the explanation gets a 422. An exact
answer from only the counts of the mention's own values is possible in principle, but needs a summary that can be read by key.

Leaving a giant out of the *candidates* would be worse than refusing. Reconciliation shares its probability among them, so a
small namesake could become a certain match. The giant is therefore scored against its first 100 mentions, is marked as
estimated, and is never a `match`.

The limit follows from the heap. For 30,000 mentions that each have new values, a summary took this much more once unpacked
(heap after a full collection, JDK 17, model format 13): 1.5 times for associates, 3.6 for names, 5.9 for identifiers. So 8 MiB may be
50 MB. The price: a summary between 8 MiB and whatever killed the server used to be explained, and is now refused.

The outside check now holds up to 20,001 mentions with three seeds, and so does its control, on a shared and very busy 32-core VM.
`ShardTest`, `SegmentTest`, `ScorerTest` and `SnapshotReaderTest` have our own tests.
