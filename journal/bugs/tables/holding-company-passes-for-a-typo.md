# A holding company replaced its subsidiary

**Found by** an independent test of the fixes to input.

**How it showed.** 5 of 5 "X Timber Ltd" were replaced by "X Timber Holdings Ltd", with another company number and the same `tax_id`.

**Cause.** A new identifier could come with any near name if another identifier was the same, and a further word or another legal form is near.

**Fix.** For a company it has to be a typo: as many words, and the same legal form. Only a new VAT number may come with more, as after a re-registration.

**Test.** `holding-company-passes-for-a-typo`, and `PartyComparisonTest`.

**Cost.** A company whose legal form and register's number change at once is held back. No figure of [the measurement](../../strangers-under-one-id.md) moved.
