# A date from Parquet moved back a day

- **Showed:** midnight in Berlin became 23:00 of the day before.
- **Cause:** the zone is only in Arrow's schema, in the file's metadata.
- **Fix:** `ArrowZones` reads it.
- **Test:** `test_commands.py`, `test_a_frame_and_its_parquet_give_the_same_mentions`.
- **Cost:** An earlier version gave such rows other bodies, [which count as the same](../upgrades/tables-sent-again.md).
