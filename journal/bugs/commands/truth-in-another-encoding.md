# `evaluate` took Müller and Möller for one entity

- **Showed:** `truth-in-another-encoding`, found by a tester of the clients. The truth was in windows-1252.
- **Cause:** bytes that are not UTF-8 were replaced.
- **Fix:** such a line is refused.
- **Test:** `test_a_truth_that_is_not_utf_8_is_refused` in `acceptance/test_commands.py`.
- **Cost:** none.
