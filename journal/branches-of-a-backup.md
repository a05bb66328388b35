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

The branch is a second whole copy. If the original never runs again, nothing shows that the target's last writer was a clone.

## A purge on an early clone has no fix

It still deletes the target's older backups. Take two histories. In one, a service is stopped and started, and an administrator erases a mention and runs `coref purge`. In the other, the same is done on a clone while the original is stopped. The disks, the machine's id, the requests and the target are equal byte for byte, so every rule acts alike in both. In the first, the older backups have to go, since they hold the erased bytes and the purge promises that. So they go in the second.

| option | why not |
| --- | --- |
| Keep them until the deadline, as after [a purge that nobody requested](backups-outlast-a-purge.md) | Nothing could then remove erased bytes at once |
| Keep them for a while after each start, so that the original can return | It may return at any later time, and a purge would stall after each restart |
| Ask for a flag | Whoever tries a purge on a clone passes it too |
| Doubt a new host name or address | Containers get one at each start, and a clone need not |

The original's own data is untouched, and its next backup is whole. A new `/etc/machine-id` on the clone prevents all of this.
