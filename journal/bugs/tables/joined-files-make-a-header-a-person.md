# The header of a joined file became a person

**Found by** an independent test with ordinary files.

**How it showed.** Two files with byte order marks gave a person called "name". With another order of columns, ten rows got a city for a name.

**Cause.** Only an exact repeat of the header was dropped, and only in CSV.

**Fix.** `RepeatedHeaders` compares the names as keys, for CSV and workbooks, and refuses another header. Quotes after ", ", an inch mark in a title, and commas in the header of a TSV are read rightly too.

**Test.** `joined-files-make-a-header-a-person`, and `OrdinaryFilesTest`.
