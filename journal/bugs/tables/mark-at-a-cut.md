# `resolve` lost the first line of a file with a byte order mark

- **Showed:** `mark-at-a-cut`, found by a tester of the clients. Of 1,000 small files, one or two lost a mention, with exit 0.
- **Cause:** the line's offset was 3. If the cut between two shards fell within the mark, each left the line to the other.
- **Fix:** a line begins before its mark.
- **Test:** `FileMentionInputTest.eachLineOfAFolderIsReadOnceWhereverTheCutsFall`.
- **Cost:** none.
