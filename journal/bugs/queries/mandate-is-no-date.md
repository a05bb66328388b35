# `attr.mandate=MD-2019-0052` found every reference of 2019

- **Showed:** `mandate-is-no-date`, found by a tester of the core. Four searches had 18 wrong results.
- **Cause:** under a key with `date` in it, all that was kept of the value was the year.
- **Fix:** a value with digits beyond its date and time of day is indexed, and sought, as a whole.
- **Test:** `AttributeTermsTest`.
- **Cost:** one more term for such a value.
