# A group's VAT number hid another company number

- **Showed:** an independent test of the input. 5 of 5 companies were replaced by others of their VAT group, with exit 0.
- **Cause:** all identifiers were pooled, and one equal code decided.
- **Fix:** each kind is compared by itself, and each that differs is a contradiction. An equal VAT number is weak support.
- **Test:** `shared-vat-hides-another-company-number`; `PartyComparisonTest`, `PartyComparisonPropertiesTest`.
- **Cost:** a company with only a VAT number is held back if it is renamed and moves at once. It was [measured together](../../strangers-under-one-id.md#differences-are-counted-first) with the other fixes of the comparison.
