# OpenRefine was offered only namesakes

**Found by** an independent test of the clients.

**How it showed.** Among 3,000 people of one name, 49 and 50 of 50 rows with the name and a birth date got only strangers.

**Cause.** Reconciliation scored 20 bearers of the name. Only screening narrowed a crowded name by the row's values.

**Fix.** Both take their searches from `RowSearches`. Screening also scores as many candidates for `limit=1` as by default, so that the limit does not change the first.

**Test.** The case `reconcile-misses-among-namesakes`, and `MentionScorerTest.screeningForOneMatch...`, which fails without the change for `limit=1`.

**Cost.** One more step of searches for each row.
