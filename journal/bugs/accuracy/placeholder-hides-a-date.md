# A placeholder at the head of a list hid the birth date after it

- **Showed:** `CONTROL=1 cases/accuracy/placeholder-in-a-list-of-dates`, which a developer ran after [undoing another fix](list-of-identifiers.md#given-up). With "1970-01-01; the true date", 100 of 100 pairs of namesakes merged.
- **Cause:** the first date counted, and then counted as none.
- **Fix:** a list's first eight dates are read as if the placeholders were not among them. The fit [counts every date of a list](placeholder-spoils-its-year.md), and so finds a second placeholder. Nothing changes for any other mention.
  The first fix took the next date alone. Its tester found that it missed people born in the placeholder's year (`born-in-the-placeholders-year`), and parted those with two dates of one year (`dates-of-one-year-behind-a-placeholder`).
- **Test:** `ListsInSingleValuedFieldsTest.aPlaceholderDoesNotHideTheDateAfterIt`.
- **Cost:** the model's format is 31, so data of the last release is rebuilt at the upgrade, and `verify` of its exports needs `--no-score`.
