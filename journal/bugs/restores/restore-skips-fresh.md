# Mentions that were acknowledged during a restore missed their epoch

**How it showed.** A mention acknowledged at epoch 0 was not in the restored epoch 51, and its erasure got a 404.

**Cause.** The log was cut before the restore, and a restore skips epochs, so its first is beyond E+2.

**Fix.** Ingest gets a 503 while the state is `restoring`. A gateway of an empty service looks before and after each append, and the distributor cuts after the restore.
So an acknowledged mention was appended before the last slice arrived, and is in that cut. A restore that was aborted meanwhile is no longer published.

**Test.** `RestoreTest.aRestoreOutlivesItsClientAndTheServiceAndHoldsWhatWasAcknowledgedMeanwhile` and `aRestoreCanBeAbortedWhileAcknowledgedMentionsWaitForIt`.

**Cost.** No ingest during a restore. Until a service has its first mention, each request lists one folder of blobs twice.
