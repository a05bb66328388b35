# Acknowledged decisions got their mentions quarantined

**Found by** the author of [the fix for a chain that outgrew the heap](chain-outgrows-heap.md).

**How it showed.** With a heap of 128 MiB, all 1,499 decisions on a chain of wide mentions got a 200. The mentions that did not fit were then quarantined.

**Cause.** The gateway limited a chain's decisions, but not the size of its entity.

**Fix.** [Admission](../../admitting-decisions.md) adds up the rows of the chains that a `same` would join, with those that waiting decisions join to them. A sum counts shared values twice, so it refuses only if the two chains
of the snapshot are too large by themselves. If only the waiting ones make it so, the request gets a 429 until a snapshot shows the true size. In the case, 1,131 decisions are taken and obeyed.

**Test.** `chain-beyond-the-heap`, which now accepts that refusal, and `DecisionAdmissionTest.aChainStopsAtTheHeap...`.

**Cost.** Two more reads of shards for each batch of decisions. Two chains that each fill over half of the limit are not joined, even if their values are alike.

A chain can also grow without a new decision, by revisions or by a revocation. [Then a `same` gives way](revocation-joins-chains-beyond-the-heap.md).

## Merges of entities

A merge of entities that were too large together still got a 200, and was then contradicted. So was a `same` on two mentions that merges bound to such entities. `MergeLimit` now counts a whole entity for each side that is an entity or a bound mention, with the same 409 and 429. It is tested by two tests of `DecisionAdmissionTest`, and by `too-large-merge-overrules-a-same`.

A bound mention counts its whole entity even if the merge binds little of that, so near the limit a `same` that would fit can be refused.

A 200 cannot promise room in general: the epoch that reads a decision may read revisions that were sent after it. The answer says `pending`, and the listing then says `contradicted`, both truly. A named mention may also be unbound, but chained to a bound one (`same-chained-to-a-merge-is-contradicted`). We thought that seeing that took the entity's summary, which is too large for a query. It takes only the chain's mentions, at most 10,001, and a look-up for each. The gateway does that once for a chain and a snapshot, and only if the entity fills a sixteenth of the limit.
