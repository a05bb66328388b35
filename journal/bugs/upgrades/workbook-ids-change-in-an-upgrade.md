# A workbook's ids changed in an upgrade

**Found by** an independent test of the fixes to input.

**How it showed.** With ids in the format `"EMP-"0000`, the same file stored everybody twice, and brought an erased person back.

**Cause.** The fix for letters in a format applied to ids too.

**Fix.** Ids keep their spelling. Other values do change, since they were misread: a table with a column `revision` and merged cells, months or `_` columns makes conflicts once, unless its revisions are raised. The changelog has that step.

**Test.** `workbook-ids-change-in-an-upgrade`, and `OrdinaryFilesTest.anIdKeepsTheSpellingUnderWhichItMayBeStored`.
