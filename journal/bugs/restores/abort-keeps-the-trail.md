# An aborted restore left its export's audit trail and restrictions

- **Showed:** `abort-keeps-the-trail`, found by a tester of the fixes of the trail. After a slice of the wrong export and `--abort`, the trail had that export's entries, and the shared tokens were revoked for good.
  So it was after a refused restore, and if the request of a killed command arrived after the abort.
- **Cause:** the command imported both before it submitted the export, and nothing may remove an entry.
- **Fix:** both are uploaded as chunks, like all else. The distributor stores them between its [claim](aborted-restore-is-published.md) and its publish (`RestoredAccess`). In case it dies there:
  - The records bear the attempt's salt, [as its orders do](restore-loses-its-orders.md), and only those of the published attempt, or that it has [taken over](kill-doubles-the-trail.md), are shown. While that is open, a page with such records gets a 503, so no cursor passes an entry that appears later.
  - The restrictions have a field of their own in the table of users. Whoever withdraws a claim removes that first, and the administrators' own stay. The write also shuts out a deposed distributor's.
  - A read that was admitted before the gateway knew of the restore is checked again before it is answered, since the restrictions now come only just before the epoch.
- **Test:** `RestoreTest.anAbortDropsTheTrailAndTheRestrictionsAlsoIfTheyArriveLate` and the four after it, `StagedRestoreTest`, the case, and `restore-stops-in-its-trail` on a cluster.
- **Cost:** two more kinds of upload, so the command needs a service of its own version. A new kind of record and a new field, which only a restore writes; earlier releases cannot read the table of a service that this one has restored.
  What an aborted restore had appended [stayed on the disks at first](aborted-restore-leaves-its-trail.md). The trail gets a 503 from the first append until the restore is published or aborted.
  The restored entries follow the new service's own `restore` entries. An earlier release's command still imports at once, through `POST /v1/audit`.

Two designs lost. Importing after the publication leaves a service in use without its trail, and with revoked tokens valid, if the importer dies. A point of no return before the import leaves no way out of a restore that then keeps failing.
