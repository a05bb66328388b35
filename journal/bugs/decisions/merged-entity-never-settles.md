# One merge kept every snapshot unsettled while a feed ran

**Found by** an independent check of a cluster's record.

**How it showed.** None of 994 snapshots was settled, and `ingest --wait` did not return.

**Cause.** An expansion took the entity apart. Putting it together again looked like new contradictions, and marked it for another. Each new mention reset the limit on expansions.

**Fix.** In a pass that has released decided mentions, enforcing the decisions marks nothing for expansion. Every turn of that cycle releases some. A count for each entity would need a place in its row, and would have to follow its parts.

**Test.** `merged-entity-never-settles`.

**Cost.** A new `different` in such a pass does not expand the sub-entities of the entity that it divides.
