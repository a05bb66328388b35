# The list of losses was incomplete, and did not say so

- **Found by:** an independent test of suspected losses.
- **Showed:** 274 entities had lost 422 mentions, and no line told of them.
- **Cause:** Only a surviving assignment or summary says which entity a lost mention was in.
- **Fix:** The query index has each entity's size, and `EntityLosses` compares that with what is left. The line `unknown-entity` counts the rest. The total is never less than what the `entity` lines add up to.
- **Test:** The case.
- **Cost:** Two more stages. A mention that survives without its entity's id counts as lost to that entity. If a shard has lost its query index too, nothing is left that has its entities' sizes, so they are not named.
