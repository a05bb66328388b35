# The Python client never left a node whose certificate had expired

- **Showed:** `python-stays-at-a-bad-certificate`, found by a tester of the clients. Every call failed, though the other nodes were sound.
- **Cause:** an untrusted certificate ended the call at once, and kept the turn.
- **Fix:** it counts as that node's failure. The call ends at once only if no node is trusted.
- **Test:** `test_a_node_with_a_bad_certificate_is_left` in `acceptance/test_client.py`.
- **Cost:** none.
