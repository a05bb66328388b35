# Merged cells lost their values

**Found by** an independent test with ordinary files.

**How it showed.** 20 of 30 rows that pandas had saved lacked their `doc` and `org`.

**Cause.** The workbook library does not report merged ranges, nor formulas without a result.

**Fix.** `SheetStructure` reads both from the sheet's XML, which costs one more pass. A merged cell counts in each of its rows. A formula that was never computed is refused, and so is a rounded number as an id.

**Test.** `merged-cells-lose-their-values`, and `OrdinaryFilesTest`.
