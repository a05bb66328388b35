# A rejected split is suggested again

**Found by** an independent test of the pages.

**How it showed.** 4 of 15 rejected splits came back with some of the same filings.

**Cause.** Same binds only the two mentions that the suggestion shows.

**Fix.** The page's Same now makes a `same` on the one entity. It is a merge with one side, so the solver, exports and restores needed no change. It also keeps the search from making the split later.

A program may still answer with a `same` on the two mentions. For that, `EntityCuts` finds the cuts that the evidence alone leaves in doubt and that such a decision crosses, and suggests no part of them.

**Cost.** The page's answer binds the whole entity, as a merge does, so no other split of those mentions is suggested either. Older builds cannot read the new decision. The cuts of an entity that has a doubt and a `same` are worked out twice.

**Test.** `rejected-split-returns`; in a browser, `test_a_rejected_split_keeps_its_entity_whole...`; `EntityDecisionEndpointsTest.anEntityThatIsDecidedToBeWhole...`.
