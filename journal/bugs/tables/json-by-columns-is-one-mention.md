# A whole table in one JSON object became one mention

**Found by** an independent test with ordinary files.

**How it showed.** The default JSON of pandas gave one mention with the id "p0 p1 ... p19".

**Cause.** An object or a list was joined into one cell, also for the id and the name.

**Fix.** `JsonShape` refuses an object whose fields are columns, or that wraps a list of rows. A list is no id in JSON or Parquet.

**Test.** `json-by-columns-is-one-mention`, and `OrdinaryFilesTest`.
