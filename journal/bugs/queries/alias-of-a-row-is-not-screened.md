# Screening ignored a row's aliases

**Found by** an independent test of the queries.

**How it showed.** A party whose name was exactly a row's alias had a `name_score` of 0 to 46. That of a fifth alias was not listed.

**Cause.** `Screener` searched by the row's own name only. The model reads four aliases.

**Fix.** It searches by each of `NameSpelling.allOf`, one after another. Each has its own share of the candidates, so a common alias displaces no rare one. Reconciliation is unchanged, since the model alone ranks its candidates.

**Test.** The case `alias-of-a-row-is-not-screened`.

**Cost.** For each of up to 64 aliases, one more search, and by default up to five more candidates to score. The time was not measured.
