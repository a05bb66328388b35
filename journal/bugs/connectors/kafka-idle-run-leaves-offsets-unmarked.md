# An idle run left offsets without a barrier

**Found by** an independent test of the connectors.

**How it showed.** Offsets were set by hand, and two runs found nothing new. After a restore the next run exited with 0, and 5 of 25 records were held.

**Cause.** A run with nothing to read ended before it had its partitions, so the offsets still counted as set by hand.

**Fix.** A run waits for its partitions if an offset has no barrier.

**Test.** `kafka-idle-run-leaves-offsets-unmarked`.

**Cost.** That one run waits for the group to form. Offsets that are set by hand are still trusted until the next run.
