# Birth dates in Oslo's or Amsterdam's zone moved back a day

- **Showed:** `dates-in-merged-zones`, found by a tester of the clients. 1962-07-09 from Parquet became 23:00 of the day before.
- **Cause:** before 1970, Java's zones, and ICU's, give such cities the clocks of Berlin or Brussels. Those of most writers do not.
- **Fix:** an instant before 1970 that is midnight by Joda-Time's zones, which keep each city's own, is a date too.
- **Test:** `test_a_date_keeps_its_day_in_a_zone_that_java_takes_for_another` in `acceptance/test_commands.py`.
- **Cost:** one more library, of 0.6 MB.
