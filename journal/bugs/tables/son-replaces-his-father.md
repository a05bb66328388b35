# A son replaced his father

- **Showed:** an independent test of the input. Jr replaced Sr at one address, though the date of birth, phone and occupation differed, with exit 0. An equal date of birth let a near name pass with another passport, address and phone.
- **Cause:** an equal address or date of birth excused everything else, and names were compared without generations, titles and legal forms.
- **Fix:** another generation, or Mrs for Mr, counts as another given name, another middle name as a surname, and another legal form as a spelling. No contact excuses a contradiction.
- **Test:** `son-replaces-his-father`; `PartyComparisonTest`, `PartyComparisonPropertiesTest`.
- **Cost:** an unsupported new date of birth is held back if any other value changes with it. It was [measured together](../../strangers-under-one-id.md#differences-are-counted-first) with the other fixes of the comparison.
