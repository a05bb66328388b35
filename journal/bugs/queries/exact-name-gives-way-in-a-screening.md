# The party with exactly a row's name gave way to weaker names

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** Seven real names, typed letter for letter, got five other candidates.

**Cause.** The place that was kept for a name went to the first by confidence of all names from 80 on.

**Fix.** `Shortlist` keeps strong evidence first, grows the default of five up to 20 for it, and says if a notable candidate is left out.

**Test.** The case `exact-name-gives-way-in-a-screening`, and the case `cut-screening-says-so`.
