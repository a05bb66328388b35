# After a second restore, an export replaced a later one

- **Found by:** an independent test of the fixes for backups.
- **Showed:** A service was restored from an older backup, and then moved by an export. A timer's `export` replaced the only copy of 300 later mentions.
- **Cause:** A snapshot named only the gap of its last restore.
- **Fix:** It names all gaps. A backup hands them on in its manifest, and an export in `snapshot.json`. One wider gap would also refuse the exports that a planned move has left behind.
- **Test:** `second-restore-replaces-a-later-export`, and `BackupReplayTest`.
- **Cost:** Two numbers in the manifest for each restore. An older version's export has none.
