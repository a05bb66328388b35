# A locale that is not installed garbled names

- **Showed:** searches found nobody, and ids were printed with question marks.
- **Cause:** Java fell back on ASCII.
- **Fix:** the launcher asks `locale charmap`, and output is always UTF-8.
- **Test:** `test_commands.py`, `test_names_survive_a_locale_that_is_not_installed`.
- **Cost:** None.
