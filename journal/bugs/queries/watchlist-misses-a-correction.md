# A watchlist missed a correction

- **Showed:** A watched person's only row got a new address and the status "listed". `POST /v1/changes` named nobody.
- **Cause:** The log by entity had only the mentions that joined or left.
- **Fix:** It also has those whose body was replaced, and the answer lists them as `revised`. The rows keep their format, since a reader already checks each entry against the log of mentions.
- **Test:** The case, and the random history of `MentionChangesTest`.
- **Cost:** Six bytes for each revision. Revisions count towards the 1,000 changes that are examined, so a decision on an entity with more gets a 409. Revisions from before the upgrade are not listed.
