# The holder of a row's identifier gave way to names with a score of 40

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** 413 of 1,000 listed companies that came with their number under a new name were no candidate.

**Cause.** Such a holder has a confidence of 0, and nothing kept a place for it.

**Fix.** An equal identifier is strong evidence in `Shortlist`, and `matched` shows it.

**Test.** The case `holder-of-the-identifier-gives-way`, and the case `cut-screening-says-so`.
