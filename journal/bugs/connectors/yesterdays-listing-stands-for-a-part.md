# Yesterday's listing stood for a part that never began

- **Found by** an independent test of the feeds.
- **Showed:** a part exited with 0, and 3 of 6 new files were stored.
- **Cause:** any earlier listing whose sample resembled the folder counted as a part that had begun.
- **Fix:** a listing or a claim has a checksum of the names and sizes in its share, and covers only that share. A part also notes its end, and its next run relies on no older note.
- **Rejected, on paper:** the checksum alone misses a file that is rewritten with the same size. Modification times differ between copies of a folder.
- **Test:** `yesterdays-listing-stands-for-a-part`, `yesterdays-part-hides-a-rewritten-file`.
- **Cost:** a part that is run again alone waits 30 seconds and sends everything. A file that arrives between two listings may get its share sent twice. [Bases](base-part-trusts-an-older-listing.md) and [a repeated part](late-part-of-yesterday-hides-a-file.md) were covered later.
