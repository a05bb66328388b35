# A salvage took a trimmed log for a whole one

- **Found by:** a reading of the code.
- **Showed:** After a purge and a refit, 20 of 20 ids came from a backup's log at revision 1 instead of 2, and none was listed.
- **Cause:** The salvage looked for gaps by comparing the cuts that it knew. A cut leaves out trimmed streams, so a stretch whose streams were all trimmed seemed to have had no entries.
- **Fix:** Two cuts prove something only if their epochs are consecutive, or if the log was held between them. Anything else counts as a gap.
- **Test:** The case.
- **Cost:** Such a stretch counts as a gap even if nothing was sent in it, so more ids may be listed as `maybe-older`. The salvage reads the backups' points once more.
