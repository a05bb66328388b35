# Near epoch 2^28 a service deleted its data, and from 2^27 its backups were refused

**How it showed.** `cases/restores/last-epochs`: 0 of 2,800 acknowledged mentions were left. `cases/backups/backup-of-a-high-epoch`: the restore exited 2.

**Cause.** A blob's id has 28 bits for its epoch, and the last numbers mark uploads, which the collector deletes. Nothing kept the epochs from reaching them, and `serve` could get there in months.
A restore allowed only the lower half of the numbers.

**Fix.** `EpochNumbers` names the last epoch, and none is built after it. Mentions get 503 for the last million epochs, and decisions and erasures for the last 65,536, so all that is acknowledged is published.
A restore takes any export that an epoch can follow. `--above` may use half of the numbers that are left. After a burst of 10,000 epochs there is at most one a second, so the numbers last for over eight years at the worst.

**Test.** `LocalServiceTest.nearTheLastEpochNothingMoreIsTakenAndAllIsKept`, `RestoreSubmissionTest`, `EpochRateLimitTest`.

**Cost.** After some minutes of a steady feed, a small `serve` publishes once a second and not twenty times.

**The way out.** A restore kept the number, so a service at the end could only be read (`cases/restores/no-epochs-left`, found by the developer of the fix above). `coref restore --renumber` now begins at epoch 1, with all entity ids.
It is the operator's choice, since clients see numbers again. Wider numbers lost: besides a ledger's id, the keys of the feed of changes and its cursors hold an epoch, in 29 to 32 bits.

**A revision above 2⁶²** could not be corrected after that, since the limit follows the epoch's number (found by the author of `--renumber`). A restore now notes the highest revision that it brings, and the limit counts from there.
The test is `IngestEndpointTest.soCanOneThatARestoreBringsFromAServiceWithMoreEpochs`. It costs a restore one more scan of the mentions.
