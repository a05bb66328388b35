# The page called different values equal

- **Showed:** 1/11/1971 and 11/1/1971, or two names in Devanagari.
- **Cause:** all marks and separators were dropped.
- **Fix:** only Latin accents, and punctuation after a letter, are.
- **Test:** `test_pages.py`, `test_compare_calls_equal_only_what_is`.
- **Cost:** `LS14AP` and `LS1 4AP` are now shown as different.

## Internet addresses

- **Showed:** `ann.lee@x` and `ann-lee@x` were still equal. Found by a tester of the clients.
- **Fix:** a word that looks like an address of mail or of the web keeps all of its signs.
- **Test:** `test_compare_heeds_every_sign_of_an_internet_address`.
- **Cost:** `St.Etienne` and `St Etienne` are now shown as different.
