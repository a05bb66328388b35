# `serve` took a deleted log for a trimmed one

- **Found by:** an independent test of the disks.
- **Showed:** After `find DIR -name '*.log' -delete`, 10,000 acknowledged mentions were gone, nothing was listed, and their barrier was `settled`.
- **Cause:** Only the file with its synced end shows that a log is missing, and that had the log's name. The same held for the audit trail.
- **Fix:** Those files end in `.end`, and older ones are renamed at the start. The newest stream is never trimmed. So if the snapshot's newest has neither file and no successor, the service refuses to start. Listing it for a salvage would have needed an invented count of its entries.
- **Test:** The case, and `LocalStorageTest` for the trail, the older names and the refusal.
- **Cost:** A folder that is copied without its log no longer starts unasked. If both files are deleted of a stream that no snapshot names yet, or of a part of the trail, nothing is left to tell of it.
