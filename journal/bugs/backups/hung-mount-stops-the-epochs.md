# A backup mount that hung stopped the epochs

- **Found by:** the testers' report on admitted bugs.
- **Showed:** after a derived file was damaged, no epoch came, and the status said `stalled: false`.
- **Cause:** the repair opened every target on the epochs' thread. The stall was timed from the first request for the status.
- **Fix:** that thread reads targets through `DeadlineTarget`, which fails a call after 45 s of silence. Progress is sampled every second, and the CPU time of two housekeeping threads no longer counts as progress.
- **Test:** `DeadlineTargetTest`, and the case `hung-backup-mount-stops-the-epochs`.
- **Cost:** each attempt at such a repair waits 45 s for each target that hangs, and leaves one thread behind until the mount answers.
