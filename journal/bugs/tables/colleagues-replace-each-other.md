# Colleagues replaced each other

- **Showed:** `colleagues-replace-each-other`, found by an independent test of tables. So did strangers who shared a year of birth and a postcode, or a placeholder.
- **Cause:** a company's number counted as a person's own. Masks, repeated digits, two aliases and "Address unknown" counted as agreement.
- **Fix:** those count for nothing, and a mask and a bare year for less.
- **Test:** that case; `PartyComparisonTest`.
- **Cost:** [hardly any on the labelled sets](../../strangers-under-one-id.md). Relatives with one year of birth and one address still pass.
