# A workbook's escapes stayed in its text

**Found by** an independent test with ordinary files.

**How it showed.** An address was stored with `_x000D_`, and could not be found.

**Cause.** The library does not undo them.

**Fix.** `WorkbookText` does, once, from left to right.

**Test.** `workbook-keeps-its-escapes`, and `OrdinaryFilesTest`.
