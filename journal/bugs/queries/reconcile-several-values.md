# A reconciliation query with several values for a property found nobody

- **Showed:** `reconcile-several-values`, found by a tester of the clients. 0 of 100 people were found, even with the right identifier given twice.
- **Cause:** the values were joined by `;`, repeats included, and the model reads an address or a date fully only if it stands alone.
- **Fix:** repeats are dropped, and keys that mean the same are one property. Each entity is scored by the combination of values that fits it best, or by all as lists (`Reconciler.readings`).
  Birth dates are always tried one by one: as a list, two wrong ones let strangers match (`two-wrong-dates-match`, found by the fix's tester).
- **Test:** `reconciliationFindsWhomOneOfAPropertysValuesFinds` and `twoWrongDatesSpeakAgainstAnEntityAsOneDoes` in `AnalystEndpointsTest`.
- **Cost:** such a query is scored up to 48 times. A property that would make more than 32 combinations stays a list, which [contradicts none of its items](../accuracy/list-of-identifiers.md) but may tell less.
