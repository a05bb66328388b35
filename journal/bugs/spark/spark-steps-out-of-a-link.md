# On Spark, `link/../file` meant another file

- **Showed:** `spark-steps-out-of-a-link`, found by a tester of the clients. Another file was read, and another replaced.
- **Cause:** Hadoop strikes out `..` with the name before it.
- **Fix:** a local name is resolved by the system up to its last `..`.
- **Test:** `test_spark_steps_out_of_a_link_as_the_system_does` in `acceptance/test_commands.py`.
- **Cost:** none.
