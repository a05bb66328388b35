# Strangers with other e-mail addresses passed for corrections

- **Showed:** `strangers-pass-with-other-emails`, found by an independent test of tables. 6 of 6 parties were replaced by others with the same first word.
- **Cause:** no e-mail address, no date and no single column of the sender's own counted against a row.
- **Fix:** an e-mail address counts unless it differs only by the names' words, at one domain. So do lasting dates, such as that of incorporation, and any column whose name does not say that it changes with a correction.
- **Test:** that case; `PartyComparisonTest`.
- **Cost:** both kinds of column are known by English words. john.smith and john.okafor at one domain still look like a marriage.
