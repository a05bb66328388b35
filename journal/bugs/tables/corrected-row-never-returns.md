# A corrected row never returned

- **Found by:** the testers' report on sources.
- **Showed:** a row that a revision had given another name was missing from one list. No later list brought it back.
- **Cause:** the number of a load counted only if its row was no stranger to the winning body.
- **Fix:** every send raises the id's number: [Presence](../../presence.md).
- **Test:** `corrected-row-never-returns`, `AllHistoriesTest`.
