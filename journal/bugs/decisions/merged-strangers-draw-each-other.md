# Two decided groups of unlike people joined each other

**Found by** an independent test of the decisions.

**How it showed.** Of 40 groups of 20 unrelated people, each held together by `same` decisions, two became one entity, on two seeds.

**Cause.** Each value is priced by its best link to the entity's eight top values. Among so many pairs of birth dates, some are a typo apart by chance, and each saves about 30,000. A merge changes the top values, and costs only one more conflict for each field. The merge gained 6,075, so we take it that chance pairs paid for that.

**Fix.** Once five of a person's top values conflict, a further value's typo, lookalike or renaming counts as a conflict (`ValueCountsDelta.isChance`). The score is still a function of the set of mentions. The pairs among the first six values can still be alike by chance, but they are 15, where 40 values had nearly 300.

We tried three conflicts first. That took B-cubed F1 on ofac_sanctions from .866 to .864, and pairwise F1 from .535 to .528, since listed people have many aliases.

**Test.** [`merged-strangers-draw-each-other`](../../../tests/cases/decisions/merged-strangers-draw-each-other). It holds on eight seeds, with groups of 12 to 27.

**Cost.** On ofac_sanctions, B-cubed F1 fell from .866 to .865, and pairwise F1 from .535 to .533. In such an entity, a misspelled mention joins less readily.
