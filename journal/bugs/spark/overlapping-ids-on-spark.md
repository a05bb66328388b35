# On Spark a row was lost to an overlapping id

- **Showed:** exit 0, where one process exits 2.
- **Cause:** only a sample of the ids was compared.
- **Fix:** Spark compares all ids in a shuffle. One process reads the tables again for the ids that it had no room for.
- **Test:** `test_commands.py`, `test_spark_refuses_what_one_process_refuses_and_writes_through_a_link`; `IdCollisionDetectorTest`.
- **Cost:** One more job for several tables; not measured.
