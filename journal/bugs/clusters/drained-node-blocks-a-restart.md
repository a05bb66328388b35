# A drained node that was stopped counted as down

**Found by** an independent check of the promises.

**How it showed.** `coref cluster restart` refused, and advised draining a node that had just been drained.

**Cause.** Such a node stays a member until `--lost-after` has passed, and the status listed every member.

**Fix.** The status and the restart leave out a stopped node whose drain has ended.

**Test.** The case `drained-node-blocks-a-restart`. **Cost.** None.
