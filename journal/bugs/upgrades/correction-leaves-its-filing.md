# After an upgrade, a corrected row left its filing

- **Showed:** `correction-leaves-its-filing`, found by an independent test of the fix for the filings of two sources. 20 of 20 corrected officers lost their links.
- **Cause:** the corrected row's filing got the source's name, and the rows that were not sent again kept the bare id.
- **Fix:** a body takes the bare id if the stored one has it. Only a load with `--shared-ids` renames a stored filing.
- **Test:** that case.
- **Cost:** filings that two sources shared by mistake before the upgrade stay one until such a load, which NDJSON cannot be. A new mention of an old filing needs `--shared-docs`, since a filing's mentions lie on different shards.
