# An agent's phone let a stranger replace a company

- **Showed:** an independent test of the input. 20 of 20 companies were replaced by others with the same `agent_phone`, with exit 0. An equal date in `phone_verified` did the same.
- **Cause:** since [an earlier fix](strangers-pass-by-a-sum.md), any key with "phone" or "email" was the party's own, and one equal contact excused all that differed.
- **Fix:** only a listed key, such as `home_phone`, supports a new name, and no equal contact takes a change off the count.
- **Test:** `agents-phone-lets-a-stranger-in`; `PartyComparisonTest`, `PartyComparisonPropertiesTest`.
- **Cost:** a company without a number that changes its name and phone at once is held back, unless its address and email stay. It was [measured together](../../strangers-under-one-id.md#differences-are-counted-first) with the other fixes of the comparison.
