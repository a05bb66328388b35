# A conflict withdrew a row that had returned

- **Found by:** the testers' report on sources.
- **Showed:** a plain request with another body of the same revision made the id answer 404.
- **Cause:** the row was back by its load, and the body that won the tie did not inherit that number.
- **Fix:** the number belongs to the id, and not to a body: [Presence](../../presence.md).
- **Test:** `conflict-withdraws-a-returned-row`, `AllHistoriesTest`.
