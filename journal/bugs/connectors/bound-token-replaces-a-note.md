# A token of one source could replace another feed's note

- **Showed:** a review of `NotesEndpoint`. Such a token could stop another feed, or hide from it that its topic was created again.
- **Cause:** all senders shared one document of each kind.
- **Fix:** the tokens of each source have documents of their own. A prefix on the keys would still have let them evict the others' notes.
- **Test:** `acceptance/test_sources.py`.
- **Cost:** a feed that changes between a bound and an unbound token [started without notes](kafka-new-token-hides-a-recreated-topic.md).
