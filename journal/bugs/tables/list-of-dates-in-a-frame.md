# A list of dates, or a half float, gave other text from a frame than from Parquet

- **Showed:** `list-of-dates-in-a-frame`, found by a tester of the clients. 100 of 100 rows became conflicts.
- **Cause:** pandas gives a list's items as NumPy's types, which fell through to `str`. The command left a half float to its library, so a missing one became `NaN`.
- **Fix:** both are read as other dates and floats are.
- **Test:** `test_nested_times_and_half_floats_are_the_same_text_as_from_a_frame` in `acceptance/test_commands.py`.
- **Cost:** as in [the bug of the zones](zone-of-a-neighbour.md).

What pandas drops as it reads a file cannot be had back from the frame: the zone of a list's times, and the type of nanoseconds or short floats in a struct (`zoned-list-in-a-frame`, by a tester of the fix). The client's README says so.
