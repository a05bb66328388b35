# `export` deleted a user's own files

- **Showed:** files named like those of an export were replaced, with exit 0.
- **Cause:** only the names were looked at.
- **Fix:** a folder is replaced only if it has a valid `snapshot.json`, and nothing but plain files of an export.
- **Test:** `ClientTest.anExportLeavesAFolderAloneThatOnlyLooksLikeOne`.
- **Cost:** A folder that an earlier version left half replaced is refused.
