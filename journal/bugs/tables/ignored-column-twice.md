# `--ignore` left out only one of two columns of one name

- **Showed:** `ignored-column-twice`, found by a tester of the clients. The other was stored.
- **Cause:** a name stood for its first column.
- **Fix:** such an option is refused. Ignoring both would have made conflicts of what an older version sent.
- **Test:** `test_an_ambiguous_option_is_refused` in `acceptance/test_commands.py`.
- **Cost:** none.
