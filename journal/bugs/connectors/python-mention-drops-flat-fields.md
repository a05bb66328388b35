# A mention came back without some of its fields

- **Showed:** `python-mention-drops-flat-fields`, found by an independent test of suspected losses. A corrected mention lost its date of birth. Over HTTP, an empty `attrs` was dropped.
- **Cause:** Python's `Mention` had no place for fields beside `attrs`. The stored form does not tell an empty `attrs` from none.
- **Fix:** `Mention.extra` keeps them, and they are sent back. An empty `attrs` is stored as a further field, and counts as layout when bodies are compared.
- **Test:** that case; `LoadsTest.aSourceQualifiesIdsAndFilingsHoweverTheyAreSent`.
- **Cost:** 9 bytes for a mention with an empty `attrs`.
