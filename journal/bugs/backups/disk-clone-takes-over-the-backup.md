# A clone of a quiet service's disk took its target over

- **Found by:** a review of the backups.
- **Showed:** The clone's purge deleted the backups, and the original was refused.
- **Cause:** A clone is refused once the original has written a catalog that it does not know. A quiet service wrote none for a day.
- **Fix:** A service commits its catalog when it starts, and then every half minute.
- **Test:** The case, and `BackupWriterTest`.
- **Cost:** About twenty small requests for each target in that time. A service that is put back to a snapshot of its disk now always needs a new target.

## What no rule can tell

A clone that runs before the original has run again has the same bytes, and finds the same target, as the original after a restart. A restart has to go on unattended, so that clone does too. The original then goes on in [a branch](../../branches-of-a-backup.md), with an alert.

The case `early-disk-clone-takes-over-the-backup` shows that. Up to the original's return, its steps are exactly those of a restart, a purge and a rollback of the disk, and that purge has to renew the target. The device's number or the host's name would tell some clones, but a restart can change those too.
