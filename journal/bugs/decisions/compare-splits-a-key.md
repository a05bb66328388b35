# The pages showed one attribute as two

- **Showed:** `compare-splits-a-key`, found by a tester of the clients. `ShareClass: A` beside `share_class: B` had no "differs".
- **Cause:** the pages kept the underscores of a key that is not well known, and the model does not.
- **Fix:** the mentions that are compared share one spelling of each key.
- **Test:** the count of "differs" in `acceptance/test_pages.py`.
- **Cost:** none.
