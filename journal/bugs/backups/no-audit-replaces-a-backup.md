# An export without the audit trail replaced a backup that had it

- **Showed:** found by reading the code. `coref export --no-audit` into the folder of a backup exited 0, and the trail was gone. So it was if the service gave a 403 or a 404 for the trail alone, or was a new one whose trail is empty.
- **Cause:** [a backup was guarded](slice-replaces-a-backup.md) only by its replaced revisions.
- **Fix:** an export without a trail does not replace one that has a trail.
- **Test:** `RestoreTest.anExportWithoutTheTrailReplacesOnlyAnotherSuch`.
- **Cost:** a job that changes to `--no-audit` needs a new folder once, and exits 2 until it has one. A job that has always run without the trail goes on as before.
