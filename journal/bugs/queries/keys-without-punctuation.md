# `ShareClass` and `share_class` were two keys

- **Showed:** narrowing by one did not find the other.
- **Cause:** only the well-known keys were compared without separators.
- **Fix:** the model and the query index compare `AttributeKeys.identity`. A key with `date` in it may hold dates.
- **Test:** `EntitySearchTest.narrowsHoweverAKeyOrADateIsSpelled`.
- **Cost:** The model's format changes.
