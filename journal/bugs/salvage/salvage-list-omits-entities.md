# The list of losses was incomplete, and did not say so

- **Found by:** an independent test of suspected losses.
- **Showed:** 274 entities had lost 422 mentions, and no line told of them.
- **Cause:** Only a surviving assignment or summary says which entity a lost mention was in.
- **Fix:** The line `unknown-entity` counts the others. The total is never less than what the `entity` lines add up to.
- **Test:** The case.
- **Cost:** The entities are still not named.
