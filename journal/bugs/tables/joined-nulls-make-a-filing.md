# Two missing values were joined into the id of a filing

**Found by** an independent test of the clients.

**How it showed.** With `--map doc=year+number`, ten rows with `NULL` in both columns shared the filing "NULL NULL", which linked them. A rounded number passed in the same way.

**Cause.** The checks saw the joined text, and not the cells.

**Fix.** `KeyCells` and its Python twin judge each cell. A `doc` with no part names no filing. One that lacks only some parts is refused: the missing part may be the number, which links strangers, or an optional suffix, and the row does not say which.

**Test.** `joined-nulls-make-a-filing`, `KeyCellsTest` and `test_frame_keys.py`.

**Cost.** A table whose `doc` has an optional part has to join it into one column first.
