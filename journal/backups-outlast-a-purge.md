# Backups outlast a purge that nobody requested

## The problem

Every purge deleted all older backups. A purge begins by itself within an hour of a restart if any erasure waits. So one erasure and one restart ended a week of backups, and a wrong load of that week could no longer be undone (`automatic-purge-deletes-the-kept-backups`). The deadline of 30 days did not ask for that: the backups would have expired after 7.

## Options

| option | why not |
| --- | --- |
| Begin purges later | A new distributor cannot know how long the service was down. And any purge, whenever it comes, ends the backups of the week before |
| Rewrite the old backups without the erased bytes | Each kept snapshot would need a refit and a copy of all its segments |
| Let them expire by `--keep` alone | A period of 90 days would keep erased bytes beyond the deadline |
| One time for all purges | When the first is due, it would end the backups from before the last one too |
| **Note each purge with the time of its oldest erasure** | Chosen |

## The design

The manifest lists the last 32 purges that nobody requested. `ErasureState.dueInBackups` says how many erasures have to be gone from every target: those of a requested purge, and those that have waited for nine tenths of the deadline. A request clears the list, also if nothing is left to purge. An older manifest has no list, so all that it has purged is due.

With the defaults, a purge begins by day 15 and the older backups expire by day 23, so day 27 is reached only with a longer `--keep`.

A restore of an older backup replays every erasure of the audit trail, as before. It now also requests a purge if the old service had purged since, because those bytes have used up part of their deadline.

## Costs

- A purge rewrites every segment, so the target holds one more whole copy for each purge within the period.
- The wall clock decides when an erasure is due, as it does for the purge itself. One that is weeks ahead ends those backups early, which is what every purge did before. One that is set back while the distributor runs delays nothing.
- The log between the last backup before a purge and the first after it is still not kept, since it has the erased bytes and belongs to the later point.

`kept-backups-outlast-the-erasure-deadline` checks the restore and the deadline.
