# `resolve --spark` exited 0 with yesterday's output

- **Showed:** `spark-in-cluster-mode`, found by a tester of the clients. Spark's defaults had the deploy mode `cluster`.
- **Cause:** `spark-submit` then exits as soon as it has handed the job over.
- **Fix:** the command asks for the mode `client`, and refuses another in `--conf`.
- **Test:** `test_the_driver_runs_here_whatever_spark_s_defaults_are` in `acceptance/test_commands.py`.
- **Cost:** for a driver on the cluster, call `spark-submit` yourself.
