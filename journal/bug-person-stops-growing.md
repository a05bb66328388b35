# A person without an identifier stopped growing

Case: `person-stops-growing`, a known issue since [the fix for large entities](bug-large-entities-merge.md).

**Cause.** The fit counted values under identifiers and companies' names. A person's name was no key, since its many bearers together have many values. And steady fields, names and documents were never left out.

**Fix.** The fit counts the values of each *entity*, whose ids are in the record. So a person's name can be listed, with her birth date, and a common name is not listed for its namesakes' sum.
Whatever makes up an eighth of the threshold is left out too: addresses, other names, documents, and identifiers under a name or names under an identifier.

**Paging the row** lost, on paper. Each gain, split, explanation and check reads a summary as one map in memory, and sub-entities are stored as references into it, so all of those would have to read by key, across shards.
A summary that keeps a sample of its values lost too: it cannot take mentions out without reading the others again.

**Test.** `EntityLimitTest.soDoesAPersonWithoutAnIdentifier`, with ever new associates, addresses and former names.

**Cost.** Such a person costs a refit. Namesakes with her birth date, or with none if she has none, lose the same evidence as she does.

## Given up

Until that refit has run the entity stops at its limit, and so for good if the disks have no room for it (`EntityLimitTest.anEntityStillStopsGrowingWhileItsRefitCannotRun`).
So would an entity whose mentions share neither an identifier nor a name; we could not make the model form one.

A small heap no longer keeps the refit from running, since [its sample shrinks](bug-fit-outgrows-heap.md). For full disks, letting the entity grow past its limit is no cure. [A chain of "same"](bug-chain-outgrows-heap.md) did just that:
at 17 times the row the passes ran out of memory, the epochs stood for minutes, and other mentions were quarantined. Only another model makes the row smaller, and a model is exchanged by a second set of tables, which needs the room.
Rescoring just that entity in place would need less. It was not built: it would be a second way to change the model, with its own recovery.
