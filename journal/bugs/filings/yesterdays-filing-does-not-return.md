# An older line did not bring back a dropped source's parties

- **Found by:** the testers' report on sources.
- **Showed:** After `source drop`, the day before's file was loaded with exit 0, and 0 of 40 parties were served.
- **Cause:** The roster dropped an older body that said nothing new, and its command's number with it.
- **Fix:** It sends the stored body with that number.
- **Test:** `PartyNumberingTest`, `yesterdays-filing-does-not-return`.
