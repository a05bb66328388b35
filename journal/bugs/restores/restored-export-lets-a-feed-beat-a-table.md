# After an export's restore, a feed replaced a table's rows

- **Found by:** an independent test of the restores.
- **Showed:** 53 of 100 people were replaced by strangers, which had always lost before.
- **Cause:** An export did not say which mentions came in a load, so all tied with later bodies.
- **Fix:** `loaded*.ndjson` does. The restore gives them the load 1. The loads' own numbers are left out, since no request of the old service can arrive.
- **Test:** The case.
- **Cost:** One more line for each row of a table, and one more pass of a restore. An earlier version's export does not tell.
