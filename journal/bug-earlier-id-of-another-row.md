# A row was stored under another's id, which version 0.1 would have given it

- **Showed:** `earlier-id-of-another-row`, found by a tester of the fix for tables that were sent before. With times in a zone as ids, 10 of 20 rows became conflicts, on a new service.
- **Cause:** the earlier id was kept if any mention had it.
- **Fix:** it is kept only if the present id is unknown, and the mention under it may be this row.
- **Test:** `IngestEndpointTest.aRowDoesNotTakeTheIdOfAnotherThatWasOnceItsOwn`.
- **Cost:** a second lookup for each such row.
- **Still open:** an erased mention, or one of another revision, cannot be compared (`aRowIsStillDroppedIfAnotherWasErasedUnderItsEarlierId`). Next: look for earlier ids only in a service that was upgraded or restored.
- **Opened by this fix:** `present-id-of-another-row`, found by the same tester. If version 0.1 stored another row under a row's present id, that id now wins (`aRevisionStillDisplacesTheRowThatAnOlderVersionStoredUnderItsPresentId`).
  The fix stays, since the first bug needed no upgrade. Next: where both ids are known, compare the bodies without their revisions. By reading, a row that version 0.1 holds only as a conflict is stored again under its present id.
