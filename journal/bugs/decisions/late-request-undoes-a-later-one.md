# A request with a slow body undid a later revocation

**Found by** an independent test of the known limits.

**How it showed.** A revoked decision held again, and two strangers were merged.

**Cause.** A request without a ticket got one only after its body had been read.

**Fix.** It is drawn when the headers arrive. A request that is late as a whole [still needs a ticket of its own](../users/late-request-undoes.md).

**Test.** `late-request-undoes-a-later-one`.

**Cost.** A request that is then refused draws a ticket too.
