# A twin whose name is a nickname of the other's is a match

**Found by** an independent test of the queries.

**How it showed.** Anna is stored. A row for her twin Ann, with their family name, birth date and address, was an automatic match.

**Cause.** `TwinNames` took a nickname for the same given name. The twin's row is, byte for byte, the row of an Anna who is called Ann, so any rule gives both one answer.

**Options.** Refusing only listed names that are a letter apart leaves Alex and Alexander, or Liz and Beth. Refusing two names that `given-names.txt` keeps apart misses this very pair.
The rule had been patched for one pair after another, with three word lists, and each patch had let in other twins or shut out other short forms.

**Fix.** The cautious reading: a birth date makes a match only if the first and the last word equal those of one of the entity's names or aliases. The row stays the best candidate, for an analyst to accept.
The lists of usual family names, of names with umlauts and of short forms are gone, with the guesses at which word is the given name.

**The price.** A nickname, a first initial or a typo in the family name no longer matches without review, unless an identifier agrees. We did not measure how many rows of a real list that is.
A missing middle name still matches, since it is far commoner than twins who differ only in having one. That keeps one special case, for names of single syllables.

**Tests.** `TwinNamesTest`, and the case `twin-passes-for-a-nickname`. It has taken over the names of `gwen-is-no-match-for-gwendolyn` and `max-is-no-match-for-maximilian`, which demanded the opposite.
