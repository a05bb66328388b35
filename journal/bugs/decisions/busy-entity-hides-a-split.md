# A busy entity hid its split from a decision

**Found by** an independent test of the decisions.

**How it showed.** An entity got 2,000 new mentions after the analyst had seen it, and then lost 120 to another person. A merge with the old epoch got a 200, and pulled all 120 back.

**Cause.** An entity's log lists only 1,000 changed mentions. `EntityDecisionCheck` ignored that the list was cut, so new mentions could fill it.

**Fix.** A cut list gets a 409, and the analyst looks again. The rest cannot be read from the log, which keeps no more of one pass.

**Cost.** A decision is also refused if the entity has only grown by over 1,000 mentions since it was seen.

**Test.** [`busy-entity-hides-a-split`](../../../tests/cases/decisions/busy-entity-hides-a-split).
