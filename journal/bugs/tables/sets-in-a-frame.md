# A frame with sets in it made conflicts when it was sent again

- **Showed:** `sets-in-a-frame`, found by a tester of the clients. 191 conflicts for 200 mentions.
- **Cause:** a set's items were joined in the order of their hashes, which differs in each process.
- **Fix:** they are sorted.
- **Test:** `test_a_set_in_a_frame_has_one_order` in `acceptance/test_client.py`.
- **Cost:** a row that was stored in another order is a conflict once more.
