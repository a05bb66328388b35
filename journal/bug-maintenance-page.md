# A proxy's maintenance page counted as an erasure or a revocation

- **Showed:** `maintenance-page`, found by a tester of the clients. The commands exited 0, and the Python calls returned.
- **Cause:** they did not look at the body of a 200.
- **Fix:** no change is confirmed by an answer that is not JSON.
- **Test:** `test_a_maintenance_page_confirms_nothing` in `acceptance/test_commands.py`.
- **Cost:** none.
