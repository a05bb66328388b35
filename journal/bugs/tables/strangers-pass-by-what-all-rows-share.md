# Strangers passed for corrections by a value or a first word that all rows share

- **Showed:** `strangers-pass-by-a-shared-value` and `strangers-pass-by-a-first-word`, found by an independent test of the fix for [strangers under one id](../../strangers-under-one-id.md). 10 of 10 were replaced in nine forms, such as an industry's code, a phone of zeros, "Cllr" and "Kim".
- **Cause:** any equal value with six digits counted as an identifier, any equal contact as support, and any first word as a given name.
- **Fix:** a number counts only under a key for the party's own. Placeholders are no contacts, and a contact counts less after a move. A first word needs support if two further words differ, or if it is a family name that is written first.
- **Test:** those cases; `PartyComparisonTest`.
- **Cost:** a company that is wholly renamed and moves needs its identifier.
