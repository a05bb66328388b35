# Strangers replaced stored people if they were a minority, or were not sampled

- **Showed:** `table-replaces-strangers-it-has-seen` (450 of 1,000) and `table-replaces-unsampled-strangers` (5 of 5), found by an independent test of suspected losses.
- **Cause:** a majority in a sample was the only check.
- **Fix:** [The epoch compares the two parties](../../strangers-under-one-id.md), and lists a stranger as a conflict.
- **Test:** those cases; `PartyComparisonTest`; `LoadsTest.aLoadReplacesAStrangerOnlyWithSharedIds`.
- **Cost:** a wholly new name that nothing else in its row supports needs `--shared-ids` or a revision.
