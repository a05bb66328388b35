# A row was stored under another's id, which version 0.1 would have given it

- **Showed:** `earlier-id-of-another-row` and `present-id-of-another-row`, found by a tester of the fix for tables that were sent before. With times in a zone as ids, 10 of 20 rows became conflicts, were dropped as erased, or displaced the others.
- **Cause:** `2024-01-10` was the present id of a zone's midnight, and the earlier id of the midnight of UTC. Comparing bodies mended the first case and opened the second: an erased or revised row cannot be compared.
- **Fix:** no row's present id is another's earlier one any more. In an id, a zone's midnight is its time in UTC, as the command of version 0.1 had it.
- **Also,** by reading: a row that was held only as a conflict, or had changed at the same revision, was stored again under its present id. It now keeps the earlier one if its body is stored there in any role, if the name is the same, or if its revision is higher.
- **Test:** `test_the_midnights_of_a_zone_and_of_utc_never_share_an_id`; `IngestEndpointTest.aRowThatLostOrHasChangedStaysUnderItsEarlierId` and `aRowDoesNotTakeTheIdOfAStrangerThatWasOnceItsOwn`.
- **Cost:** such an id shows the day before, east of Greenwich. A new query between the nodes, asked only if the names differ. A row whose name has changed at the same revision is a new mention, and no conflict.

## Given up

A mention of another source may have a row's earlier id (`aRowIsStillDroppedIfAStrangerWasErasedUnderItsEarlierId`). Take two services. To one, the command of version 0.1 sends a row under the id `2024-01-10`.
To the other, a feed sends a stranger under that id. Both erase it, and purge. Their disks are now the same, since nothing of an erased body may stay. Then both are sent the row: the first must drop it, and the second store it.
Likewise without the erasure, if the bodies were the same and the row comes with a higher revision and another name. We keep the erasure and the correction, as version 0.1 did.

Nor can a changed row be told from a stranger at the *same* revision. One service has `True`, "Ann Lee", from a table; the other has that very mention from a feed. Their disks are the same.
Both are sent the row `true`, "Ann Marsh". The first should list a conflict, and the second store a mention. Always keeping the earlier id is what showed this bug, and never keeping it doubles every changed row.
So the name decides, and each side has its error. A renamed row becomes a second mention, which loses nothing (`aRowThatIsRenamedAtTheSameRevisionIsAConflictUnderItsEarlierId`).
A namesake becomes a conflict, which is listed (`aRowDoesNotTakeTheIdOfANamesakeThatWasOnceItsOwn`).

Looking for earlier ids only in what a *service* of version 0.1 stored does not part the two: both may have been one. It would also double the rows that an older command or Python client sends to a newer service, once that client is upgraded.

## Removed

The emulation is gone, with its two cases and some 600 lines. It left three known issues that could not be mended, since the same bytes had two meanings, and it served only tables first sent by one early release.
An id column whose type has several spellings (booleans, floats, times) is refused instead. A log that still holds `coref:earlier` is read without the field. If such a waiting line differs from the stored body, the two are a listed conflict.
