# A first address line let strangers pass

- **Showed:** `first-address-line-passes-strangers`, found by an independent test of tables. 6 of 6 companies were replaced by others that shared only a line such as "Unit 1".
- **Cause:** the first line was taken for the whole address.
- **Fix:** it agrees only if no further line, town or postcode differs. A whole address disagrees if two of those do.
- **Test:** that case; `PartyComparisonTest`.
- **Cost:** a new name with a corrected postcode may be held back. The error rates were not measured again.
