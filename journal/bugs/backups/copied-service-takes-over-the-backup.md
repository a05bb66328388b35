# A copy of a service replaced the original's backups

- **Showed:** `copied-service-takes-over-the-backup`, found by an independent test of the backups. A copy ran under the same path, and its purge deleted every backup. The original was then refused.
- **Cause:** only the folder's path told a copy from its original, and for a cluster nothing did.
- **Fix:** the service records its folders' inodes and the machine's id with each catalog. On other folders it leaves the target alone until that is forgotten and named again.
- **Test:** the case, and `copied-cluster-takes-over-the-backup`.
- **Cost:** a service that is moved to another disk or machine has to be given its targets again. A clone of whole disks with the same machine id is still not told apart.
