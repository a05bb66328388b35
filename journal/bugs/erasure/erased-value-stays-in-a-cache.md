# An erased value stayed in a gateway's caches

- **Found by:** a review of the stated limits.
- **Showed:** Only by reading. No answer gave it, but a dump of the heap could, long after the purge.
- **Cause:** The cuts and summaries of large entities were kept until others replaced them, and answers until the next request.
- **Fix:** They are dropped after a minute.
- **Test:** `MentionScorerTest.nothingOfALargeEntityStaysInMemoryOnceItsTimeIsUp`.
- **Cost:** A very large entity is fetched again once a minute. The JVM does not overwrite the memory that it frees.
