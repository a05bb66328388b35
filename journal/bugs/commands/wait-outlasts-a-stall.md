# `ingest --wait` and `restore` waited for ever for an epoch that had stalled

**Found by** a reading of the code.

**How it showed.** It was not seen in a run.

**Cause.** Only an epoch that kept failing ended the wait. One that no distributor attempts does not fail. The Python client's waits had no end at all unless they were given a timeout.

**Fix.** The wait also ends once the status has called one epoch stalled for an hour, or for `--failure-timeout` if that is longer. Without a timeout, the Python client's waits end after an hour without progress.

**Test.** `EpochFailureMonitorTest`; `acceptance/test_waiting.py`.
