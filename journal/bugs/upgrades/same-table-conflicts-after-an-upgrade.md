# An unchanged table made conflicts after an upgrade

- **Showed:** `same-table-conflicts-after-an-upgrade`, found by an independent test of the fixes to input. 79 of 80 rows of tables with revisions became conflicts.
- **Cause:** merged cells, formats, escapes and columns with a leading underscore are read differently than in 0.2.0.
- **Open:** the conflicts are reported, and a higher revision avoids them. Letting such a row replace its earlier reading [hid true conflicts](../tables/revised-table-hides-a-conflict.md), and was undone. Sending both readings would be exact, but every client would have to keep its old readers.
- **Test:** that case, which fails.
