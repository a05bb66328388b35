# A feed's new source hid that its topic was created again

- **Found by** a review of the feeds.
- **Showed:** exit 0, though the old topic had unread records.
- **Cause:** the note of the topic lay in another source's document.
- **Fix:** a shared document has the latest id of each feed's topic. It is never listed, and only gives a new note its value.
- **Test:** `kafka-new-source-hides-a-recreated-topic`.
- **Cost:** one more write for each note. A bound token that knows another feed's topic and group can set the value that the feed inherits at its first run under a source. It still cannot change a note that the feed has.
