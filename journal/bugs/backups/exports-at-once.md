# Two overlapping exports destroyed the backup

- **Showed:** both exited 0, and left only `snapshot.json`.
- **Cause:** no lock, and fixed names for the unfinished files.
- **Fix:** `ExportReplacement` locks the folder. A second export exits 1, and changes nothing.
- **Test:** `ClientTest.aSecondExportIntoAFolderIsRefusedAndChangesNothing`; the case.
- **Cost:** A file `.export-lock` is in the folder while an export runs.
