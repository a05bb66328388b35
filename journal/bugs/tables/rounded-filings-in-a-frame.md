# A frame took a rounded number for the id of a filing

**Found by** an independent test of the clients.

**How it showed.** A spreadsheet had saved 20 filings as `1.19313E+17`. The command refused the file, but as a frame it linked 20 strangers.

**Cause.** The Python client had copied only some of the command's checks of ids, and none for `doc`.

**Fix.** `key_cells.py` has all the checks of `KeyCells`. `coref.resolve`, which ignores ids, no longer checks them.

**Test.** `rounded-filings-in-a-frame` and `test_frame_keys.py`.

**Cost.** A match of a short pattern for each id; not timed.
