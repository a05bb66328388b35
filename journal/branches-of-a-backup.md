# A backup goes on in a branch

## The problem

A clone of whole disks that runs first [cannot be told from a restart](bugs/backups/disk-clone-takes-over-the-backup.md#what-no-rule-can-tell), and takes the target. The original was then refused, and had no backup until somebody named a new target. A restore gave the clone's data, and said nothing (`early-disk-clone-takes-over-the-backup`).

## The design

A service that finds a catalog of its own target that it does not know adds the target `TARGET/branch`, with the same request and schedule. That is an ordinary target, so nothing else had to learn of branches, and a third copy branches from the branch. The first target stays listed as failing, since no erasure reaches it any more.

Only a request or a missed schedule begins a branch. A clone on which somebody tries a purge leaves no trace, and copied folders are refused as before.

`branch.json` holds the id of the first target's catalog at that moment. A running service renews its catalog every half minute. So if the id is unchanged, only the branch has gone on, and a restore takes it and says so. Otherwise it asks. No clocks are compared.

| option | why not |
| --- | --- |
| Two lines of catalogs in one target | They would share segments, but their manifests, points and audit files have the same names. Expiry would have to respect both |
| A restore always asks | After `coref backup` has exited 0, a restore of that target has to give that backup (`refused-backup-destroys-the-target`) |
| A restore takes the later backup | With two live services that is a race, and trusts their clocks |

## What remains

The branch is a second whole copy. A purge that is requested on an early clone still deletes the target's older backups, since it passes for the original's. If the original never runs again, nothing shows that the target's last writer was a clone.
