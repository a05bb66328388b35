# A restore that replays a log never ended after two failures

**Found by** the tester of the fixes to clusters.

**It showed** after two kills. With the new checkpoints an abort and a second restore were enough.

**Cause.** After two failures each attempt begins with a control pass, which read the replay's marks as mentions, and so failed too.

**Fix.** The control pass counts what the other passes take.

**Test.** The case of this name, and `restore-after-an-abort-never-ends`.
