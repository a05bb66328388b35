# One agreement paid for any number of contradictions

- **Showed:** an independent test of the clients. Strangers replaced stored parties with exit 0: by a near name although identifier, address and phone differed; by one shared ZIP code; and in a wide table whose address columns were not recognized. A marriage with a new title and email was held back.
- **Cause:** `PartyComparison` added up points. All contacts counted as one, and constant columns outvoted those that differed.
- **Fix:** [rules in place of the sum](../../strangers-under-one-id.md#rules-in-place-of-the-sum). Any changed contact counts, also under a key such as `work_email`, and so do any two other values. `RegAddress.AddressLine1` is an address.
- **Test:** `strangers-pass-with-other-numbers`, `one-shared-contact-hides-the-others`, `companies-house-address-is-no-address`, `email-and-title-hold-a-marriage-back`; `PartyComparisonTest`.
- **Cost:** up to 1.6 points more of the wholly changed rows are held back, and up to 0.3 of the single fields.
