# One damaged file of derived data stopped the epochs of `serve`

**How it showed.** Every attempt failed on the file, the status listed nothing as lost, and a salvage got a 409.

**Cause.** `LocalStorage` looked only for missing files.

**Fix.** A blob that fails its checksum is reported to the store, and counts as lost until its file is replaced. Derived data is then made again, and the record waits for a salvage.

**Test.** `QuarantineTest.aDamagedSegmentIsListedAsLost`.

**Cost.** None.
