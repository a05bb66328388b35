# An export with --no-audit brought an erased mention back

- **Found by:** the tester of the operator's tools.
- **Showed:** restored, an erased mention answered 200, and a revoked decision held.
- **Cause:** one call wrote the trail and the confirmed orders, and the option skipped it.
- **Fix:** the orders are always written.
- **Test:** the case `export-without-audit-revives-an-erased-mention`.
