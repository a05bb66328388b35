# After an upgrade, an unchanged numbered file was refused

- **Showed:** `numbered-file-is-newly-refused`, found by an independent test of tables. Its rows were called different.
- **Cause:** the client's check wanted equal bodies, though filings now get their source's name, and some cells are read differently.
- **Fix:** it allows the same differences as the service does.
- **Test:** that case.
- **Cost:** a numbered row that only adds values passes the check.
