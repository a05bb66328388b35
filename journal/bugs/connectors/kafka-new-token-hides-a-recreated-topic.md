# A feed's new token hid that its topic was created again

- **Showed:** an independent test of the clients. 25 of 45 records were held, with exit 0.
- **Cause:** [bound tokens have notes of their own](bound-token-replaces-a-note.md), so the feed found none.
- **Fix:** a topic's new note takes its value from the other side: for a bound token from the unbound ones, and for an unbound one from those of its `--source`. Neither writes to the other.
- **Test:** `kafka-new-token-hides-a-recreated-topic`.
- **Cost:** a bound token that knows another feed's topic and group can learn the topic's id. A feed that changes its source, or drops a bound token and names no source, [still started without a note](kafka-new-source-hides-a-recreated-topic.md).
