# Late evidence did not part a party that had several sub-entities

**Found by** the list of known bugs.

**How it showed.** A son's 100 mentions were in one entity with his father's 4,000, or 10,000. Later mentions gave each a birth date and an identifier, and the son's old ones mostly stayed with the father.

**Cause.** We first blamed the threshold for an expansion, and then the routing by signatures. Removing either changed nothing. The son's mentions were already apart, in three or four sub-entities. Moving one of those loses as much with the others as it gains, so only moving all of them pays.

**Fix.** `Reclustering` is limited to 24 units, where it was limited to 24 mentions, in entities of up to 16,384 mentions. For those that are collapsed, it keeps only a higher score. On 150,000 `skewed` mentions and five days, F1 stayed at .9669.

**Test.** `LateEvidenceTest`, with 4,000 mentions of the father.

**Left.** A party within a single large sub-entity still needs a new mention that [shares enough with it](../../queued-expansions.md#fewer-expansions).
