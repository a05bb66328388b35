# Mentions that arrive between two merges take an id to the other side

**Found by** an independent test of the decisions.

**How it showed.** A was merged with B, and A's id survived. Two more mentions of B arrived, and the result was merged with C. After both merges were revoked, the older first, A's id named B in 30 and 29 of 30 groups (two seeds). With the newer revoked first, it did in none.

**Cause.** The first revocation parts nothing, since the second merge still binds A and B. `RevokedSides` forgets A's side at the end of that epoch. The second merge's side has both people, and B's later mentions count as the id's own, since they have no former id. They outnumber A's one.

**Fix.** The record keeps whom the id named before each merge, and the oldest counts first: [the rule](../../retired-ids.md#an-id-that-survives-a-merge).

**Test.** `later-mentions-take-an-id-to-a-stranger`, `surviving-id-keeps-its-side`, `random-histories` and `RetiredIdsTest`.

**Cost.** That of the rule.
