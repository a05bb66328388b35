# A revoked `same` that had moved only some mentions retired an id to the other person

**Found by** an independent test of the decisions.

**How it showed.** A mistaken `same` pulled three of B's seven mentions into A, who had two. After its revocation A's id opened B, in 10 and 12 of 12 groups (two seeds).

**Cause.** The id went with its largest part, which was B's three mentions.

**Fix.** An id notes its own side whenever a `same` brings it a mention, even if no id is retired: [the rule](../../retired-ids.md#an-id-that-survives-a-merge).

**Test.** `partial-merge-retires-an-id-to-a-stranger`.

**Cost.** That of the rule.
