# Recovery splits an epoch for lack of room, and then needs more

- **Showed:** CI found it. The recovery variant of `FullDiskTest.aRefitIsNotWaitedForWhereADayFitsOnlyWithoutIt` failed once there, and then in 13 of 40 runs: ten attempts found no room.
- **Cause:** the files of a failed pass stay until its attempt ends, so the passes after it failed too, as many as the writers' race decided. Each was blamed, and so was split in every later attempt.
  More passes write more: in the runs that passed, 106 to 114 kB of the 114.5 that were free.
- **Fix:** a share on trial that finds no room ends the attempt, and no share of the cut is blamed for that. Never splitting lost, on paper: parts need less room for their messages, and only they leave out the optional work.
  So attempts take turns, whole and in one to eight parts. The optional work and a retry of the quarantine are still blamed, since the epoch can do without them.
- **Test:** that variant, as strict as it was before the known issue, passed 107 runs of 107 on a loaded machine. `PassPlannerTest` has no race.
- **Cost:** a cut that fits in only one of these ways may wait eight attempts for it. One that never fits waits for room, where it might have been quarantined in the end.
  An epoch that is bisected for other failures still needs the room of its passes, and that includes a cluster's full disk which shows only as a timeout or a lost executor.
