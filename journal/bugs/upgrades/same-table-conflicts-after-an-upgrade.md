# An unchanged table made conflicts after an upgrade

- **Showed:** `same-table-conflicts-after-an-upgrade`, found by an independent test of the fixes to input. 79 of 80 rows of tables with revisions became conflicts.
- **Cause:** merged cells, formats, escapes and columns with a leading underscore are read differently than in 0.2.0.
- **Open:** the conflicts are reported, and a higher revision avoids them. Letting such a row replace its earlier reading [hid true conflicts](../tables/revised-table-hides-a-conflict.md), and was undone. Sending both readings would be exact, but every client would have to keep its old readers.
- **Why the service cannot fix it:** 0.2.0 stores the same bytes for a row whose merged cell it left empty, and for a line of NDJSON that lacks the value. The full row has to be a repeat of the first, and a conflict with the second. So it would not help either to mark the bodies during the upgrade.
- **Test:** that case, which fails. It opens a stored data folder of 0.2.0.
