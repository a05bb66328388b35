# A part of a load under another source stood for today's

**Found by** an independent test of the fixes.

**How it showed.** A folder was sent in two parts, and later again under another `--source`, where one part did not begin. The other exited with 0, and 10 of 20 mentions were stored.

**Cause.** The parts' notes described only the files, and not how they were read.

**Fix.** The note of a part's end covers its input options too. Parts that run together may still differ in them: if those notes did not count, each would send the whole folder under its own source.

**Test.** `part-with-another-source-hides-files`.

**Cost.** None. A killed run leaves no such note, so it still stands for a later load of the same files under another source.
