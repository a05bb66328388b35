# An id that survived one merge and was retired by the next stays with the other side

**Found by** an independent test of the decisions.

**How it showed.** A was merged with B, and A's id survived. Two more mentions of B arrived, and a merge with the larger C retired the id. After both merges were revoked, the newer first, A's id led to B in 30 and 29 of 30 groups (two seeds). With a smaller C, which leaves the id alive, it did in none.

**Cause.** A retired id follows most of the mentions that it last named, and three of those four are B's. Only `SettleIds` asks for the sides of a revoked merge, and it sees only live ids.

**Fix.** The sides of its merges stay with an id that is retired, and one order serves live and retired ids: [the rule](../../retired-ids.md#an-id-that-survives-a-merge).

**Test.** `twice-merged-id-stays-with-a-stranger`, `surviving-id-keeps-its-side`, `random-histories` and `RetiredIdsTest`.

**Cost.** That of the rule.
