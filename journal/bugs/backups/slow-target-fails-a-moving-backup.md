# A slow target failed a backup that was moving

- **Found by:** the testers' report on timers.
- **Showed:** with 21 s for each file, `coref backup` exited with 1 after 604 s.
- **Cause:** a task of up to 32 files had ten minutes, and every node ran four at once.
- **Fix:** a node begins no further file after a minute, and reports how far it has come. The rest is a new call, so a task that was given up ends too. The cluster runs 128 tasks at most.
- **Test:** `UploadDispatcherTest`, and the case `slow-target-fails-a-moving-backup`.
- **Cost:** over 32 nodes no longer upload with four threads each. One file still has to be stored within nine minutes.
