# `attr.mandate=FR-2019-42` found the bearer of `UK-2019-42`

- **Showed:** `reference-with-other-letters`, found by a tester of the fixes of the clients. The fix of `mandate-is-no-date` had left it.
- **Cause:** only further digits kept a value from being a date.
- **Fix:** so do letters that name no month.
- **Test:** `AttributeTermsTest`.
- **Cost:** none.
