# A delayed second try of a removal undid a later grant

**Found by** a review of [the fix for the first try](late-removal.md), which had taken this for unavoidable.

**How it showed.** A grant refuses a removal. The command tries again with `overrule=true`, the network delays that, and the operator gives up. Another administrator grants again, and the late try removes the user.
Also, the table of users grew by an entry for each credential that had ever made a grant to each user, which nothing pruned.

**Cause.** That try had to ignore the grants of others, or administrators could hold off their own removal. The entries told whose each grant was.

**Fix.** No try overrules anything. A refused one with `pause_grants=true` makes the user's grants get a 503 for ten seconds, and the client's next try comes within those. If such a request is late, it costs only that pause.
No clock decides what is undone. Each gateway times the pause from when it first meets it. Taking rights away does not wait, and the removal ends the pause.
The table keeps one grant for each user, and merges the older entries when it is read.

**Test.** `aLateRemovalUndoesNoGrantAndNobodyHoldsOneOff`, `theTableDoesNotGrowWithTheCredentialsThatHaveMadeGrants`; the case `second-account-holds-off-a-removal` still holds.

**Cost.** A contested removal takes three tries. After one that was given up, the user's next grant can wait ten seconds. A client that needs over ten seconds for two requests can be held off; a removal without a ticket cannot.
