# A frame and its Parquet gave different text, and some of Parquet's was wrong

- **Showed:** from Parquet, 03:04:05 became `11045000000`, the month 2020-01 became `600`, and a day's duration `86400000000`. Python and the commands differed on booleans, small and short floats, times and spaces.
- **Cause:** the reader gave the stored number for any type that it did not know, and Python used `str`.
- **Fix:** a time of day is text. Pandas' periods, durations and intervals are refused by name, and so are the durations of any writer that goes by way of Arrow. Python writes the rest as the commands do, so that files keep their meaning.
- **Test:** `test_commands.py`, `test_plain_values_of_a_frame_and_of_its_parquet_are_the_same_text`.
- **Cost:** An earlier version gave such rows other bodies, [which count as the same](../upgrades/tables-sent-again.md).
