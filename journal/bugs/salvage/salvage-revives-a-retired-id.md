# A salvage brings retired ids back

**Found by** an independent review of the changed tests.

**How it showed.** 25 of 40 retired ids were in use again, for their former mentions. `33ad79b8` does the same.

**Cause.** `RecordRepair` deletes the redirect when it has only older assignments and rows.

**Fix.** Mentions whose last surviving assignment names a retired id get a new entity together, and the retired id leads to them. An id counts as retired if its redirect, the feed of changes or any mention's former ids say so.

That still left 1 of 40, whose three records had all been in the lost segment. So an id also counts as retired if its home's entities, or else its home's query index, survive and lack it.

**Test.** `salvage-revives-a-retired-id`.

**Cost.** Four more stages in a salvage, which also checks the query index of a damaged shard that has lost its entities.

## Given up

If the home's entities and query index are lost as well as all three records, what is left is the same whether or not the id was retired. Its former mentions then keep it. The alternative is to rename every entity of that shard.
