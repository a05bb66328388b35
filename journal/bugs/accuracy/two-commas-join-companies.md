# A name with two commas joined unrelated companies

**Found by** the testers' report on plain use.

**How it showed.** Campaign committees were joined with sanctioned groups whose name resembled one of their words.

**Cause.** Such a name is read as a description, of which any part may stand for the whole. A word that only resembled another counted in full.

**Fix.** Two names are compared as descriptions only if they have a word in common, letter for letter. No labelled set moved.

**Test.** `two-commas-join-unrelated-companies`.
