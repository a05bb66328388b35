# A person born 30 years later was an automatic match

**Found by** an independent test of the answers.

**How it showed.** 37 to 60 of 200 such rows were a `match`, as 1967-03-29 was for 1937-03-29.

**Cause.** `MatchProbability` took any positive term of a birth date or an identifier for agreement. A value that passes for a typo has one too.

**Fix.** Only the term of a value that some mention of the entity has sets the entity apart from a lookalike. A year alone and a masked identifier do not. Screening shares the code. The review queue accepts nothing unasked, and did not change.

**Test.** The case `reconcile-matches-another-birth-date`.

**Cost.** A true row whose only date has a typo scores 97 at most, and is left to the user.
