# A placeholder identifier was missed, by chance or under a common name

**Found by** the list of known bugs, and a run of a million `news` mentions with one name on 30%.

**How it showed.** One identifier in fifty was missed at 96 holders. In that run, one joined 3,467 namesakes.

**Cause.** An identifier needed 16 sampled mentions, of which 12 had different family names.

**Fix.** Eight will do if at most one name repeats, so it is found at about 32 holders. Mentions with a birth date are also counted by that. Namesakes who give no dates can still hide a placeholder, and so can fewer holders. Counting every mention would close the second gap, at four times the rows and writes; that was not built.

**Test.** `DetectCommonValuesStageTest`. `placeholder-across-a-restore` now judges all ten identifiers.
