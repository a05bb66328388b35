# A merge bound a stranger whom the analyst never saw

**Found by** an independent test of the decisions.

**How it showed.** A was seen in one epoch and B in a later one, in which a colleague's mistake had joined C to A. After the mistake was revoked, the merge of A and B pulled C back in, for 10 of 10 people.

**Cause.** A merge binds the members of the later epoch. `EntityDecisionCheck` compared each entity only between the epoch in which it was seen and the newest.

**Fix.** It also compares the epoch whose members are bound.

**Cost.** One more read of an entity's log, if the two epochs differ.

**Test.** [`merge-binds-a-passing-stranger`](../../../tests/cases/decisions/merge-binds-a-passing-stranger).
