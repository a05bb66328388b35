# At the heap's limit, the wrong decision gave way if one was on entities

**Found by** an independent test of decisions and ids, with a heap of 128 MiB and two entities of 750 wide mentions.

**How it showed.**

- Both entities were kept whole. A new `same` on one mention of each was held, and took its mention out of an entity, whose older decision became contradicted.
- A merge of the two had given way. A newer `same` of a lone mention with the first was contradicted, since that mention was `different` from the second.

**Cause.** Only `ChainCapacity` took decisions out of the solver, and it counts only the mentions that pairs name. What merges bind was counted later, in `GatherPlan`, when the pair had moved and the solver had already used the merge.

**Fix.** The stage asks a `GatherPlan` before anything moves. A `same` of either kind that it has no room for, in a group with a merge, gives way, and the solver runs again without it.

**Test.** The case, and `too-large-merge-overrules-a-same`.

**Cost.** A batch with decisions on entities is planned once more each time that it is solved. A merge that a `different` divides gives way as a whole if one part does not fit.
The gateway still counts only pairs, so such a `same` gets a 200 and is then listed as contradicted.
