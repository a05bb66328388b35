# `--map _phone=phone` dropped the underscore

- **Showed:** `mapped-private-column-is-evidence`, found by an independent test of tables. The column stayed evidence.
- **Cause:** only the names of columns kept it.
- **Fix:** mapped keys keep it, in frames too.
- **Test:** that case.
- **Cost:** none.
