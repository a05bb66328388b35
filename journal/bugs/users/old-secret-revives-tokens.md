# A token that was listed as revoked worked again when its secret returned

- **Showed:** `old-secret-revives-tokens`, found by a tester of the fixes of the trail. The secret went from A to B and back to A.
- **Cause:** the end of such a token was only computed, and never stored.
- **Fix:** it is stored before the users are listed. Doing so at the start would let one mistyped start, or a damaged file `token`, end every token for good.
- **Test:** `UsersTest.aTokenThatWasListedAsRevokedStaysSoWhenItsSecretReturns`.
- **Cost:** that first listing is a write, and gets 503 without three disks. A secret that returns before any listing undoes the change.
