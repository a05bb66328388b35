# Epoch numbers after a restore

**The problem.** A restore went on at the export's epoch plus one. After a restore of epoch 1, "epoch 4" had 214 mentions where it had had 350, and `/v1/changes?from=4` answered 200.
`--above` prevented that, but needs a number that is lost with the service.

**Two parts,** since neither is enough alone.

1. *The numbers skip ahead,* which protects clients that know nothing of it. Epochs are limited to one a second after a burst of 10,000, so the export's age bounds how far the old service got.
   The gateway adds the age in seconds and 100,000 (`EpochGap`). That rests on wall clocks, and each new distributor has a new burst.
2. *A history id,* from the founding or the restore's salt, is in each snapshot's figures, each page of the feed and each cursor of it. It needs no estimate, but a client has to send it back.

**What we got wrong at first.**

- The age alone does not keep two restores of one export apart: the first restored service runs in its burst, and passes the number that a second restore would choose a minute later. So each second of an export's first day counts ten times.
  That costs up to 0.3% of the numbers for each restore. Starting a restored service with no burst would be exact, but would slow the epochs just when the feeds catch up.
- The estimate also overruled a lower `--above`. Scripts rely on the epoch after the one that they name, and an operator who has the number knows better, so `--above` now replaces the estimate.
- The feed from the export's own epoch walks through every epoch number. Over a gap of 100,000 and eight shards that would be about 4,000 empty pages, so it now begins at the restored epoch.

A random jump was the other option. It rarely repeats a number, but a second restore could go below the first.
