# A lost archive of the audit trail was never reported

**How it showed.** After a salvage, exports and `coref audit` failed for good, and three nodes stayed in `refilling`.

**Cause.** The search for lost ledgers knew only the blobs of the snapshot, and nothing could give an archive up.

**Fix.** Archives are a fourth kind of loss, `audit`, which holds up no epoch. A salvage replaces one by the records before its first hole and after its last, with an entry `entries_lost` between them.

**Test.** `DataLossTest.aLostArchiveNeedsASalvageAndHoldsUpNoEpoch`, `DamagedArchiveTest`, and `ClusterStorageTest.aLostArchiveIsReplacedByAnEntryThatSaysSo`.

**Cost.** Records between two holes of one archive are not recovered, since nothing marks where they begin.
