# A proxy's maintenance page counted as an erasure or a revocation

- **Showed:** `maintenance-page`, found by a tester of the clients. The commands exited 0, and the Python calls returned.
- **Cause:** they did not look at the body of a 200.
- **Fix:** no change is confirmed by an answer that is not JSON. Reading the code showed that a page of JSON still passed, so each change now needs the field with which the service confirms it.
- **Test:** `test_a_maintenance_page_confirms_nothing` in `acceptance/test_commands.py`.
- **Cost:** none.
