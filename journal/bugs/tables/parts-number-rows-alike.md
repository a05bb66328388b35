# Two parts gave their rows the same numbers

- **Showed:** `parts-number-rows-alike`, found by an independent test of suspected losses. 300 of 600 people were served.
- **Cause:** `--source --number-rows` is refused for several files, but each part counted only its own.
- **Fix:** the whole listing is counted. Parts of a base name their own files, so there the epoch lists the strangers as conflicts.
- **Test:** that case.
- **Cost:** none.
