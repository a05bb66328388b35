# A corrected identifier was held back in a narrow table

- **Showed:** an independent test of the input. 0 of 5 corrected numbers were taken. A date of birth that was corrected together with an `age` was held back too.
- **Cause:** since [an earlier fix](strangers-pass-by-a-sum.md), the identifier counted again as the rest of the row that had changed with it.
- **Fix:** each column is either one of the `LastingFacts` or one of the `Circumstances`. An age beside a date of birth is not compared.
- **Test:** `corrected-identifier-is-held-back`; `PartyComparisonTest`, `PartyComparisonPropertiesTest`.
- **Cost:** none is known for this part. It was [measured together](../../strangers-under-one-id.md#differences-are-counted-first) with the other fixes of the comparison.
