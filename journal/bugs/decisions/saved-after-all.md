# A page said "Nothing was saved" of a decision that stood

- **Showed:** `saved-after-all`, found by a tester of the clients. The answer to the first try was lost, and the others got 429.
- **Cause:** only the last try was judged.
- **Fix:** once a try has had no answer or a 5xx, the outcome is called unknown.
- **Test:** `test_compare_shows_a_decision_beyond_the_first_page_and_knows_when_it_cannot_know` in `acceptance/test_pages.py`.
- **Cost:** none.
