# A column of dicts or a struct lost its attributes

- **Showed:** Python stored only the keys, and Parquet joined the values into one.
- **Cause:** a dict was taken for a list, and a struct for one value.
- **Fix:** each entry is an attribute, by either way. The parts of a field, an address or a mapped column are still joined. A key that has another value already gets its column's name in front; before, that entry of a map was dropped.
- **Test:** `test_commands.py`, `test_a_frame_and_its_parquet_give_the_same_mentions`.
- **Cost:** An earlier version gave such rows other bodies, [which count as the same](../upgrades/tables-sent-again.md).
