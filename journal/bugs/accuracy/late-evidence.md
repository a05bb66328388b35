# A day did not part a false merge

**How it showed.** `late-evidence`: fathers and sons of one name and home stayed one entity when a day identified both. From scratch they were parted.

**Cause.** Collapsing opened a sub-entity only for a mention that hardly suited the others, so both men became one unit. And no more than four units were ever moved together.

**Fix.**
- `SubEntityCollapser` seeds up to six sub-entities, each time with the mention that explains most of what the earlier seeds do not.
- All units that hold a shared key may move together, however many (`ScoreCandidatesStage`). An old unit that leaves an entity tries to take those along (`Sampler.moveFollowers`).
- A sub-entity is expanded if a minority of it shares telling values with a new mention that is kept out (`SubEntityExpander.isDividedBy`). That reaches a son whose few mentions were absorbed one at a time.
- The upgrade collapses old entities anew.

A sub-entity of over 16,384 mentions is still parted only along its seeds.

**Test.** `LateEvidenceTest`: 10 to 630 mentions, equal and unequal shares, over one to twelve epochs, identified on one day or on two.

**Cost.** Up to 300 more comparisons for each collapse, and two for each mention in it. Rows of large entities have more sub-entities. A day may be followed by an epoch that expands. B-cubed F1 fell on no set of `bench/accuracy` that we ran.
