# A late withdrawal took a corrected row

- **Found by:** the testers' report on sources.
- **Showed:** the delayed request of a killed `--replace` withdrew a row that a later one had sent.
- **Cause:** a row that lost to a correction left its number only if the id had been withdrawn before.
- **Fix:** every send raises the id's number: [Presence](../../presence.md).
- **Test:** `late-withdrawal-takes-a-corrected-row`, `AllHistoriesTest`.
- **Cost:** a row that loses now rewrites the row of the winner.
