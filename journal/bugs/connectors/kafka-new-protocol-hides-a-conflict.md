# With Kafka's newer protocol, the `--wait` after a killed one reported no conflict

**Found by** an independent test of the connectors.

**How it showed.** With `group.protocol=consumer`, a rerun at once exited with 0, though the service listed a conflict.

**Cause.** The killed member keeps its partitions until its session ends, and the new one is assigned none meanwhile. That counted as its assignment.

**Fix.** A run does not end while an offset that had unconfirmed records at its start is another member's and is unchanged. A live member changes the mark or leaves.

**Test.** `kafka-new-protocol-hides-a-conflict`.

**Cost.** Such a run waits for the broker's session timeout, 45 seconds by default.
