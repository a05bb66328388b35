# A restored export gave a withdrawn row to a stranger

- **Found by:** the testers' report on the operator's tools.
- **Showed:** after a restore, a stranger displaced a table's withdrawn row, which the old service kept.
- **Cause:** an export said only of served bodies that they came in a table.
- **Fix:** `LoadFlags` is written and read for both.
- **Test:** `restored-export-gives-a-withdrawn-row-to-a-stranger`.
- **Cost:** three more fields in such a line. An earlier version skips them.
