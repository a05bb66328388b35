# A placeholder in lists of dates made its whole year count as none

- **Showed:** `placeholder-last-hides-its-year` and `year-taken-for-a-placeholder`, found by a tester of the clients. Where a register adds 1970-01-01 to the true date, people born in 1970 merged with namesakes of any age.
- **Cause:** placeholders were sought among the dates that lists were read as. One that never stood first was not found, and the "1970" that a list's dates shared was taken for one.
- **Fix:** they are sought once, among the dates as they are given. That also ends `chain-of-placeholders`, in which each pass of [an earlier fix](placeholder-hides-a-date.md) uncovered one more, and 36,000 mentions got no epoch in 420 s.
  They are also sought among the dates that stand alone: the fix's tester found that lists which add each year's 1 January hid one (`listed-new-years-hide-a-placeholder`).
- **Test:** `ListsInSingleValuedFieldsTest.aPlaceholderDoesNotSpoilItsYear` and `listsOfTheDatesBesideAPlaceholderDoNotHideIt`. The chain has only its case.
- **Cost:** none. Data without lists gets the same model.
