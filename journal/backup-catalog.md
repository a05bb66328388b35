# A backup has one root

## The problem

What a backup held was inferred from listings of its target: which points exist, which is the newest, which snapshots are whole, and what is garbage. So a missing file or a listing that was cut off looked like a valid, smaller backup.
A target was known only by its owner's name, which a bare mount point got too, and which a copy of the service shares. Independent tests showed thirteen bugs with these causes, and most of them lost data.

## Decisions

The alternatives were reasoned about, and not built.

**A catalog names all that belongs to the backup, and is written last.** A listing now only finds leftovers, and only names of the backup's own forms. A condition for each bug, such as a link from each point to the one before, would not have shown that the newest point is missing.

**It is stored twice.** One file that is replaced would be simplest, but folders have no conditional replace, so a distributor that wakes from a pause would undo its successor's backup. Numbered files alone can be found only by a listing.
So creating `catalogs/N` is the commit, and `catalog` is a copy under a fixed name. A reader takes the higher of the two, and the loss of either does no harm.

**A catalog's id is a writer's random number and a sequence number.** The first plan was a random id for each commit, of which the service remembers the last. But the trail causes a commit every few seconds, so no copy of a target could ever have been continued, nor a target that was forgotten.
The service now remembers how far each of its last 256 writers came. That recognizes all of its own catalogs, and none that a copy of the service wrote. Unasked, it continues only the last one.

**A target that has vanished is refused until it is forgotten.** Nothing tells a deleted folder from a disk that is not mounted.

**A copy of the service is known by its inodes and the machine's id.** The id of the catalog does not help while the copy is fresh. Java 17 gives no birth time on Linux, the change time moves with each `chown`, and device numbers and host names change at a restart.
A cluster remembers the folders of its voters and its distributor, and is the same while one of them is. A clone of whole disks with the same machine id is told apart [only by the catalogs that it has missed](bugs/backups/disk-clone-takes-over-the-backup.md).

**Only `--check` gives up a damaged earlier backup.** Doing so unasked would delete its other files while the missing one may yet be put back.

## The cost

- Each copy of the trail, at most one in two seconds, now takes about twenty small requests in place of three, and two writes of the service's state. An idle service reads each target's catalog every ten seconds.
- The catalog has one entry for each kept point, which is 2,016 for a week at five minutes. A requested backup reads the file of each.
- `--check` reads the segments of earlier backups in the distributor, one at a time.
