# A kill just after a restore lost the copy of its erasures

**How it showed.** Found by reading the code, and by the tester of the operator's tools (`salvage-after-a-killed-restore`). A later salvage could then bring back what the export had as erased or revoked.

**Cause.** The copies for the audit trail's store (`Orders`) waited in the distributor's memory until the restore was published, so that those of an aborted one would not count.

**Fix.** They are stored before it is published, under the restore's random salt. A salvage reads only those with its snapshot's salt.

**Test.** `StagedRestoreTest.itsOrdersAreKeptBeforeItIsPublishedAndCountOnlyIfItIs`.

**Cost.** Each such record has one more field. An attempt that is aborted or repeated after its last pass leaves records that nothing reads: ids, and no text.
