# A search missed an acronym with dots

**Found by** an independent test of the answers.

**How it showed.** "IBM Ltd" did not find "I.B.M. Ltd", even as a similar name.

**Cause.** The index read single letters only as initials, which are minor words.

**Fix.** `NameWords.readings` also reads them as one word, and reads a name without the punctuation beside a single letter, as in "AT&T", "E.ON" and "A.J. Okafor".

**Test.** The case `dotted-acronym-is-missed`, and `SearchByNameTest`.

**Cost.** Such a name is on two or three lists. The index is built again at the upgrade.
