# A cell was not read as its format shows it

**Found by** an independent test with ordinary files.

**How it showed.** "Apr 1971" got a day, and SC012345 lost its letters.

**Cause.** Only whether a format was a date, or padded, was looked at.

**Fix.** A day or month that the format hides is left out, and the literals around a whole number are kept.

**Test.** `workbook-format-is-not-followed`, and `OrdinaryFilesTest`.
