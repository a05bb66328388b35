# The Python client never left a node that answered 429

- **Showed:** 8 of 12 clients waited for ever.
- **Cause:** the turn moved on only after a failure.
- **Fix:** it moves on after a 429 too.
- **Test:** `test_client.py`, `test_a_node_that_keeps_answering_429_is_left`.
- **Cost:** None.
