# A withdrawal brought a mention back

- **Found by:** the testers' report on sources. The check of a recorded load met it too.
- **Showed:** a withdrawal with an old `seen_revision` made a withdrawn id answer 200.
- **Cause:** a later ticket replaced the stored withdrawal, although it covered less.
- **Fix:** each cover stays until another reaches all that it does: [Presence](../../presence.md).
- **Test:** `withdrawal-brings-a-mention-back`, `AllHistoriesTest`.
