# `search --json` rounded the numbers of unknown fields

- **Showed:** `search-json-changes-numbers`, found by a tester of the clients. 1234567890123456.78 became 1234567890123456.8.
- **Cause:** the command read them as doubles.
- **Fix:** it reads them as decimals. Only an answer with an exponent beyond 32 bits is still read as before.
- **Test:** `test_search_prints_the_numbers_of_a_mention_as_they_are` in `acceptance/test_commands.py`.
- **Cost:** none.
