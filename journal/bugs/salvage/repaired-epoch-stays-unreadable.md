# After a repair, the retained epochs answered 503 for good

- **Found by:** an independent test of the salvage.
- **Showed:** A lost segment was taken from the backup, and the status was clean. All 144 reads of the epoch before got "try again", and an export that had begun there never started anew.
- **Cause:** Only the next manifest names the copy. Older ones are neither mended nor retired, and only a missing derived table made a failure a 410.
- **Fix:** If a read of an older epoch fails, the gateway looks for its record's files, and answers 410 if one is gone. It remembers that for a minute, since a stream that has begun can only break off. Retiring all older epochs would have ended the exports and pins of intact ones too.
- **Test:** The case.
- **Cost:** That look-up after each such failure. The epoch is given up, although the backup has its file.
