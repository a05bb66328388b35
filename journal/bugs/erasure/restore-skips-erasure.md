# An erasure that was acknowledged during a restore missed the restored epoch

**How it showed.** Mentions waited for a restore, and were erased meanwhile. About 20 erasures that got a 200 at epoch 0 were not in the restored epoch 51. A tester of the core found it (`cases/erasure/restore-skips-erasure`).

**Cause.** [Mentions are refused](../restores/restore-skips-fresh.md) once the restore may have taken its cut, but erasures took another way into the log.

**Fix.** Every append is followed by the same check. The erasure gets a 503, and takes effect all the same.

**Test.** `RestoreTest.noErasureIsAcknowledgedThatTheRestoredEpochMayLack`.

**Cost.** No erasure is confirmed during a restore.
