# Revoking a `same` on two mentions does not give the id back

**Found by** an independent test of the decisions.

**How it showed.** A `same` joined the only mentions of A and B, and A's id survived. Two more mentions of B arrived, and the decision was revoked. A's id then named B in 30 and 29 of 30 groups (two seeds). With a decision on the two entities, it did in none.
Two overlapping decisions on mentions, revoked the older first, misled 5 of 10 groups without any new mention.

**Cause.** Only a decision on entities knows what each id named, so `BindMentions` notes no sides for one on mentions. The id goes to the largest part, as in any split.

**Fix.** A `same` of either kind has the surviving id note its mentions, and the id goes with them however the entity parts: [the rule](../../retired-ids.md#an-id-that-survives-a-merge).

**Test.** `revoked-pair-hands-an-id-to-a-stranger`, `surviving-id-keeps-its-side`, `random-histories` and `RetiredIdsTest`.

**Cost.** That of the rule.
