# A fifth alias with the right birth date reconciled with a score of 0

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** The fourth alias scored 99.97. Aliases beyond the 64th were not even found.

**Cause.** A summary has four of a mention's aliases, and the index had 64.

**Fix.** If an alias matches, the row is also scored against the entity with that name added. Reconciliation has the feature `name_score`, and the index takes 1,000 aliases.

**Test.** The case `fifth-alias-reconciles-with-score-zero`, and the case `cut-screening-says-so`.
