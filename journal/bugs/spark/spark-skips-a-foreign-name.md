# On Spark, a file whose name Java cannot decode was left out

- **Showed:** `spark-skips-a-foreign-name`, found by a tester of the clients. 100 of 200 rows were resolved, with exit 0: in the C locale, or with a name in Latin-1.
- **Cause:** Hadoop lists such a file under another name, does not find that, and goes on.
- **Fix:** a local folder is refused if Hadoop finds fewer files in it than there are.
- **Test:** `test_spark_passes_over_no_file_for_its_name` in `acceptance/test_commands.py`.
- **Cost:** such a file has to be renamed, or the locale set: Java cannot open it otherwise.
