# Frames accepted ids that the commands refuse

- **Showed:** an independent test of tables sent a frame with the id `NULL`, and one with a no-break space at an end.
- **Cause:** only the commands checked a row's id.
- **Fix:** `frames.mentions` raises a `ValueError` for such a row.
- **Test:** `test_a_frame_refuses_the_ids_that_the_commands_refuse`.
- **Cost:** Python repeats the markers for a missing value.
