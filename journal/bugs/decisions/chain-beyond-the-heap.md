# Acknowledged decisions got their mentions quarantined

**Found by** the author of [the fix for a chain that outgrew the heap](chain-outgrows-heap.md).

**How it showed.** With a heap of 128 MiB, all 1,499 decisions on a chain of wide mentions got a 200. The mentions that did not fit were then quarantined.

**Cause.** The gateway limited a chain's decisions, but not the size of its entity.

**Fix.** [Admission](../../admitting-decisions.md) adds up the rows of the chains that a `same` would join, with those that waiting decisions join to them. A sum counts shared values twice, so it refuses only if the two chains
of the snapshot are too large by themselves. If only the waiting ones make it so, the request gets a 429 until a snapshot shows the true size. In the case, 1,131 decisions are taken and obeyed.

**Test.** `chain-beyond-the-heap`, which now accepts that refusal, and `DecisionAdmissionTest.aChainStopsAtTheHeap...`.

**Cost.** Two more reads of shards for each batch of decisions. Two chains that each fill over half of the limit are not joined, even if their values are alike.

## What is left

A chain can also grow without a new decision: by revisions of its mentions, or by the revocation of a `different` that kept two chains apart. The heap can be made smaller, too. We refuse none of those, so the quarantine stays for them.
`revocation-joins-chains-beyond-the-heap` shows it, and is expected to fail. `two-full-chains` and `merge-with-quarantined-is-held` now reach the quarantine that way.

Listing such decisions as contradicted, without a quarantine, was considered. They would be obeyed no more than now, and an operator who has added memory could no longer enforce them all by one retry.
