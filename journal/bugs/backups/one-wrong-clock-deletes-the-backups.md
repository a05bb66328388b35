# One node's wrong clock deleted all earlier backups

- **Found by:** the testers' report on admitted bugs.
- **Showed:** a distributor whose clock was 30 days ahead purged at once, and left 0 of 4 backups.
- **Cause:** it took an erasure for overdue by its own clock. [The argument that nothing else is possible](../erasure/purge-by-the-wall-clock.md#given-up) overlooked the other nodes.
- **Fix:** the distributor reads the voters' clocks every two seconds, and uses their median if its own is over a minute away. It dates snapshots and erasures so too, or else a wrong date would make them overdue later. No backup expires for an erasure's age until the median is known to within an hour.
- **Test:** `WallClockTest` (every mix of right, wrong and silent voters), and the case `one-wrong-clock-deletes-the-backups`.
- **Cost:** `coref serve` has one clock, and is not protected. An erasure that a process dates before it has read the others' clocks can still bear a wrong date.
