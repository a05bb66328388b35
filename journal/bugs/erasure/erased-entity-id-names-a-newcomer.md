# A namesake got an erased person's id

**Found by** an independent check of a cluster's record.

**How it showed.** 48 of 60 ids of erased people answered with a newcomer.

**Cause.** Erasures follow the search, so the newcomer was attached first. `SettleIds` then let the id stay, although none of its published mentions had.

**Fix.** Such an id is given up, and the entity gets a new one.

**Test.** `erased-entity-id-names-a-newcomer`, `DecisionsTest`.

**Cost.** One more short stage in an epoch that erases.
