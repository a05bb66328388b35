# The loss of one small file took `serve` back in time

**How it showed.** Without its newest manifest, `serve` started on the epoch before, although the log of the newest may have been trimmed.
Without `epochs/tickets`, a revocation got a 200 and had no effect. Without `access/users.json`, all users were gone. None of this was reported.

**Cause.** A missing file passed for one that was never written, and the counters and the users had no checksum.

**Fix.** The users and each counter have a copy with a checksum (`MirroredFile`). `epochs/newest` names the newest manifest, and without that manifest the service refuses to start.
A folder of an older version gets each copy when that file is next written.

**Test.** `LocalDamageTest`, and the case `small-files-of-serve`.

**Cost.** In `serve`, two more fsyncs for each epoch, decision, erasure and change of users.
