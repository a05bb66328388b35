# Compare did not show a colleague's decision on the very pair

- **Showed:** `compare-hides-a-decision`, found by a tester of the clients. One of its mentions was in 100 later decisions.
- **Cause:** the pages read only the first page of a list.
- **Fix:** they read all. A mention's page shows the newest 100, and says so.
- **Test:** `test_compare_shows_a_decision_beyond_the_first_page_and_knows_when_it_cannot_know` in `acceptance/test_pages.py`.
- **Cost:** one request for each 100 decisions.
