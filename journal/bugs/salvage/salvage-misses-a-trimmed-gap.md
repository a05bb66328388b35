# A salvage took a trimmed log for a whole one

- **Found by:** a reading of the code.
- **Showed:** After a purge and a refit, 20 of 20 ids came from a backup's log at revision 1 instead of 2, and none was listed.
- **Cause:** The salvage looked for gaps by comparing the cuts that it knew. A cut leaves out trimmed streams, so a stretch whose streams were all trimmed seemed to have had no entries.
- **Fix:** Two cuts prove something only if their epochs are consecutive, or if the log was held between them. Anything else counts as a gap.
- **Test:** The case.
- **Cost:** Such a stretch counts as a gap even if nothing was sent in it, so more ids may be listed as `maybe-older`. The salvage reads the backups' points once more.

## A held log proved nothing either

- **Showed:** A middle file of a single node's held log was lost with the record of its end, and so were the cuts that named it. 20 of 20 ids came back at revision 1, and none was listed. With the end's record in place the file comes back empty, and the gap is seen; so the first two tries at this held.
- **Fix:** Only consecutive cuts prove anything. The exception for a held log is removed.
- **Test:** `salvage-misses-a-lost-stream`.
- **Cost:** A salvage that lacks some cuts lists more: 147 of 150 ids in `salvage-without-cuts-lets-strangers-win`, against 83 when that case was written. All 150 were right.
