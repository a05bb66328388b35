# A revoked decision still counted toward the limit of its chain

**Found by** an independent test of the decisions.

**How it showed.** A full chain refused a decision, although a snapshot showed that its newest one was revoked.

**Cause.** The gateway took each admitted decision that did not stand for one that still waited, for three epochs. An idle service makes none.

**Fix.** A decision stops waiting once a snapshot shows that it was made since its admission.

**Test.** `revoked-decision-still-fills-a-chain`.

**Cost.** Eight bytes for each decision in that query. A decision that an erasure deletes may still count for three epochs.
