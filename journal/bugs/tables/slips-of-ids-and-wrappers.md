# Wrappers, null markers and no-break spaces were read as data

- **Showed:** leads of an independent test of the fixes to input. A JSON wrapper with its own id and name became one mention if it held arrays, columns, a map of records or records without ids. `NULL` was an id. A no-break space stayed in an id, and passed for a name.
- **Cause:** only a list of complete rows counted as wrapped. Ids were not checked for such words. `String.strip` leaves no-break spaces.
- **Fix:** those wrappers and ids are refused, and other cells are trimmed. An id is not trimmed, since its row would then be stored a second time, or outlive its erasure.
- **Test:** `OrdinaryFilesTest`.
- **Cost:** a row whose true id is `NA` has to be sent as NDJSON.
