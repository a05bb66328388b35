# Of two `--attr` with one key, the first was dropped

- **Showed:** `attr-given-twice`, found by a tester of the clients. `search` listed somebody who lacked the first value.
- **Cause:** picocli keeps the last value of a key.
- **Fix:** `--attr` and `--map` refuse a key that has two values, as the API does.
- **Test:** `test_an_ambiguous_option_is_refused` in `acceptance/test_commands.py`.
- **Cost:** none.
