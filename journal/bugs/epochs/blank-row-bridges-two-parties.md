# A blanked row led a saved id to a stranger

- **Found by:** the testers' report on answers.
- **Showed:** a row became "Unknown", and then somebody else. 10 of 10 saved ids opened the stranger.
- **Cause:** only adjacent bodies were compared, and a body without a name fits anybody.
- **Fix:** `PartyChanges` also compares a body that says more than the one before with the last superseded bodies that had a name, and attributes. It reads a bucket's superseded bodies once, and only for such a revision. The list of conflicts still compares neighbours, so it does not show this stranger.
- **Test:** `IdHistoryTest.aBodyThatSaysLittleIsNoBridgeToAnotherParty`, and the case `id-opens-a-stranger-after-a-blanked-row`.
