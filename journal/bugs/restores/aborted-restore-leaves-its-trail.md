# An aborted restore leaves its trail on the disk

**Found by** a review of the stated limits.

**How it showed.** After a crash and an abort, the export's audit entries were still in the service's files.

**Cause.** [Nothing can be taken out of the trail](abort-keeps-the-trail.md#given-up).

**Fix.** None yet. The restored trail would have to be staged apart.

**Test.** `aborted-restore-leaves-its-trail`, which is expected to fail.
