# A part that ended before the others began left files unsent

- **Showed:** the author of [an earlier fix](parts-name-their-own-prefixes.md) listed it as a cost. 3 of a folder's 9 files were stored, with exit 0.
- **Cause:** without `--base`, a client left shares to parts of which it knew nothing.
- **Fix:** a client that is done sends the share of each part that has not listed its files. It claims the share in a note first, so that the others leave it alone.
- **Rejected, on paper:** waiting for all parts, or exiting with 1. Both break parts that run one after the other.
- **Test:** `early-part-leaves-files-unsent`.
- **Cost:** such a client runs for at least 30 seconds, and a late part's share is sent twice. So the first of several parts that run one after the other sends everything. Its rejects then have the bad lines of those shares too.
