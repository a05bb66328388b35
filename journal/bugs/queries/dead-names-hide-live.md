# Similar names were missed within the documented bounds

- **Showed:** 200 names that had been corrected away hid a live one; and of two names with one key, one replaced the other (`one-name-replaces-another`).
- **Cause:** the index of similar names was written blindly, and never deleted from.
- **Fix:** a row lists each name under its key with its number of mentions, and a name goes with its last mention.
- **Test:** `EntitySearchTest.namesThatNoMentionHasAnyMoreHideNone` and `twoNamesWithOneKeyAreBothFound`.
- **Cost:** Each write to that index now reads its row first.
