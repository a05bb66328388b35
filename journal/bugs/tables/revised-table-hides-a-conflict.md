# A table with revisions hid a conflict

- **Showed:** `revised-table-hides-a-conflict`, found by an independent test of tables. 3 of 3 rows replaced different NDJSON of the same revision, with exit 0.
- **Cause:** any body of no load was taken for a row that version 0.2.0 might have read otherwise.
- **Fix:** that rule is removed, since a stored body does not say which version stored it.
- **Test:** that case; `AdmitMentionsStageTest.aRowThatDiffersSlightlyWithinARevisionIsAConflict`.
- **Cost:** [some tables of 0.2.0 conflict again](../upgrades/same-table-conflicts-after-an-upgrade.md) until their revisions are raised.
