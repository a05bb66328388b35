# A mention's field `result` got into the audit trail

- **Showed:** `field-result-in-the-trail`, found by a tester of the clients. With logged searches, opening the mention listed the `id`s in that field as entities. They outlasted a purge, and 5,000 of them made an entry that no restore accepted.
- **Cause:** the results of a reconciliation were looked for in every answer.
- **Fix:** only in that of `/v1/reconcile`. Of such an entry that is stored already, pages, exports and restores keep only the real entity. Its bytes stay on the disks, since no record is rewritten; a service that is restored from an export is rid of them. Version 0.1 wrote none.
- **Test:** `UsersTest.noFieldOfAMentionGetsIntoTheTrail` and the one after it.
- **Cost:** none.
