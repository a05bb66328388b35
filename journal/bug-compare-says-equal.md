# The page called different values equal

- **Showed:** 1/11/1971 and 11/1/1971, or two names in Devanagari.
- **Cause:** all marks and separators were dropped.
- **Fix:** only Latin accents, and punctuation after a letter, are.
- **Test:** `test_pages.py`, `test_compare_calls_equal_only_what_is`.
- **Cost:** `LS14AP` and `LS1 4AP` are now shown as different.
