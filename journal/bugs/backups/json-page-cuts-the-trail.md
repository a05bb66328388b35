# A proxy's page in JSON passed for the end of the audit trail

- **Showed:** `json-page-cuts-the-trail`, found by a tester of the clients. A backup was replaced by one without its trail, and `purge --wait` ended early, both with exit 0.
- **Cause:** only changes checked their answers. A read took a missing field for an empty one, and a proxy's 404 for the service's.
- **Fix:** each read names a field that its answer must have, and a 403, 404 or 410 counts only with the service's problem document.
- **Test:** `test_a_maintenance_page_is_no_empty_answer` in `acceptance/test_commands.py`.
- **Cost:** none.
