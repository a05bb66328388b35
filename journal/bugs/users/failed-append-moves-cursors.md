# A failed append moved the cursors of `serve`'s audit trail

- **Showed:** found by reading the code. A record reached its file, but the sync or the file's synced end failed. After the next start the record appeared in the middle of the trail, and a reader who went on from a cursor got a record twice.
- **Cause:** records are numbered across the files. The running process did not count the failed one, and went on in a new file. The next start counted it.
- **Fix:** before it begins the new file, it cuts the old one back to its confirmed records.
- **Test:** `LocalStorageTest.aFailedAppendToTheTrailMovesNoCursorAtTheNextStart`.
- **Cost:** while the old file cannot be cut, nothing is appended, and what needs an entry is refused.
