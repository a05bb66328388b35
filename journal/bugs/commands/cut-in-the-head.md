# The Python client took an answer that broke off in its head for an empty one

- **Showed:** `cut-in-the-head`, found by a tester of the clients. `assignments` gave 0 of 100 rows.
- **Cause:** `http.client` takes the connection's end for that of the head.
- **Fix:** an answer with no length, no chunks and no body is broken, and is tried again.
- **Test:** `test_an_answer_that_breaks_off_in_its_head_is_tried_again` in `acceptance/test_client.py`.
- **Cost:** none.
