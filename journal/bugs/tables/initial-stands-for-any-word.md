# A middle initial stood for any word of a stranger's name

- **Showed:** an independent test of the input. Mary Smith replaced John M Smith at another address, with exit 0.
- **Cause:** `NameOverlap` paired an initial with a word in any place.
- **Fix:** the two must be in the same place, unless the other name has all the full words. A name with initials is only near the full one.
- **Test:** `initial-stands-for-any-word`; `PartyComparisonTest`, `PartyComparisonPropertiesTest`.
- **Cost:** a row that spells out an initial and gets a wholly new date of birth at once is held back. It was [measured together](../../strangers-under-one-id.md#differences-are-counted-first) with the other fixes of the comparison.
