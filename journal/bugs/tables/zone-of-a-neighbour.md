# A date in a Parquet struct was read in another field's zone

- **Showed:** `zone-of-a-neighbour`, found by a tester of the clients. 1971-04-09 was stored as 19:00 of the day before.
- **Cause:** zones were found by the names of the column and of the leaf, and else by the name `item`.
- **Fix:** by the leaf's place in its column.
- **Test:** `test_nested_times_and_half_floats_are_the_same_text_as_from_a_frame` in `acceptance/test_commands.py`.
- **Cost:** such a row that the last release stored is a conflict if it is sent again at the same revision.
