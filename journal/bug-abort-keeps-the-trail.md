# An aborted restore leaves its export's audit trail

- **Showed:** `abort-keeps-the-trail`, found by a tester of the fixes of the trail. After a slice of the wrong export and `--abort`, the trail has that export's entries, each marked `imported`.
- **Cause:** the trail and the restrictions are imported before the restore is published, and nothing may remove an entry.
- **Test:** the case, expected to fail in `cases/ci.txt`.

It is open, and no code was tried. The command now says what stays. Two designs were set aside:

- Importing after the publication: a command that is killed in between leaves a service in use without its trail, and revoked shared tokens valid.
- Hiding the entries until then: they would appear behind the cursors of those who have read on.

Staging them like the other files, for the distributor to append, would narrow the window to the last epoch.
