# Room for 256 tables

**The problem.** 62 of the 64 table ids were taken. A set of tables was one `long`, in memory, between workers, and in segment files, where it says which tables a file clears.

| option | cost |
| --- | --- |
| Number the scratch tables apart, since no file has them | Frees six ids, and a stage's writes still need one set for all tables |
| Number tables within their family | A file that only clears a table does not say its family, and a stage's writes mix all families |
| A new version of segments, with a list of ids | Every reader, and the salvage's scan, would need both layouts |
| **Let the word's top bit say that another word follows** | No release had used id 63, so every stored file already has this layout. Chosen |

`TableSet` is that set. A file that has no table above 62 keeps its bytes.

**The family still follows from the id,** and is no field of `Table`. A cleared table has no header, so a reader knows nothing but its id. New ids lie in one range for each family, so they need no list of exceptions. The first 64 keep theirs.

**The cost.** Each open segment has an array of 256 readers, and not 64: 768 bytes more.
