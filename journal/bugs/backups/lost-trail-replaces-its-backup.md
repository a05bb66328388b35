# An export replaced the last copy of lost audit entries

- **Showed:** `lost-trail-replaces-its-backup`, found by the tester of [the fix before](no-audit-replaces-a-backup.md). `serve` lost its files of the trail, and the nightly export replaced the backup's without a word.
- **Cause:** the check asked only whether there was a trail.
- **Fix:** an export is refused if its trail has more entries `entries_lost` than the folder's.
- **Test:** `RestoreTest.aTrailThatHasLostEntriesDoesNotReplaceOneThatHasThem`.
- **Cost:** both trails are read once more. After such a loss a nightly export exits 2 until it is given a new folder.
- **Not changed:** another service's export, such as that of one restored without the trail, replaces a folder that it is given, as documented.
