# A decision during the load of a base bound the wrong mentions

**Found by** an independent test of the decisions.

**How it showed.** While `ingest --base` ran, one analyst merged an entity into another, and a second removed a filing from it. The removal got a 200, bound 1 mention of 4, and was not obeyed, in 3 of 3 tries.

**Cause.** A decision finds its epoch's members through the log of the mentions' moves. The epochs of a base skipped that log, and one of them lay between the decision's epoch and the one that read it. The gateway cannot know that when it accepts the decision.

**Fix.** Every epoch after the first writes that log. A base still skips the log by entity, so clients cannot ask for its changes, as before.

**Test.** [`decision-during-a-base-binds-others`](../../../tests/cases/decisions/decision-during-a-base-binds-others).

**Cost.** Six bytes for each mention of a base, kept for 30 days, and one more scan of each pass's changes.
