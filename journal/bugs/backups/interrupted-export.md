# A stopped export left no export, and none was synced

- **Showed:** a signal at the wrong moment left a folder without `snapshot.json`; exit 0 came after no sync (`export-not-synced`).
- **Cause:** the old files were deleted before the new ones were digested.
- **Fix:** the new export is written, digested and synced in `.partial` inside the folder. One rename to `.whole` commits it, and readers take that from then on. Its files are then linked into place. A sibling folder lost: two renames leave a gap, and a mount point cannot be renamed.
- **Test:** `ClientTest.anExportThatWasStoppedWhileItReplacedAnotherIsWhole`. Only the case `export-not-synced` sees the syncs; a real loss of power was not tried.
- **Cost:** One sync for each file. Without hard links the files are copied once more. Only their owner can read them.
