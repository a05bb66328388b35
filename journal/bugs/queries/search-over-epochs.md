# `coref search` mixed two epochs under the heading of one

- **Showed:** `search-over-epochs`, found by a tester of the clients. It listed a John Smith among the Maria Okafors.
- **Cause:** each entity was read from the newest epoch.
- **Fix:** the search starts again if an epoch has come between. After ten tries the heading names both.
- **Test:** `test_a_search_prints_one_epoch` in `acceptance/test_commands.py`.
- **Cost:** up to ten times the requests while epochs follow each other closely.
