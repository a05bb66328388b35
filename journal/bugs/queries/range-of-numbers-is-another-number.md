# A range of numbers was read as one number

**Found by** an independent test of the fixes to search.

**How it showed.** A search for "110 Oak Court Ltd" gave "1-10 Oak Court Ltd" 100, and so left out "110 Oak Court Management Ltd".

**Cause.** [The fix for acronyms](dotted-acronym-is-missed.md) drops punctuation beside a single letter or digit, and did so between two digits too.

**Fix.** `NameWords` keeps a mark between two digits. It also keeps one between two Roman numerals in capitals after the first word, unless it is a dot.

**Test.** The case `range-of-numbers-is-another-number`, and `SearchableNamesTest`.

**Cost.** "7-11" and "711" are not the same name.

**A later form.** Roman numerals were first kept apart only in capitals and after a space, so "Fund (I/II)" scored 100 for "Fund III". `SearchableNamesTest` now has the other forms.
