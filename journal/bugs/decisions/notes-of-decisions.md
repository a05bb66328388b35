# Acknowledged notes of decisions were not stored

**How it showed.** A second analyst's note got a 200 and was dropped, and the first one's was lost when the decision was made anew.

**Cause.** A decision's state had room for one author and note.

**Fix.** It keeps each distinct one. The API, the pages and exports show them as `also_made`, a restore reads them, and an erasure deletes them with the decision.
Once a snapshot has 100, a further note gets a 409.

**Tests.** `AnalystEndpointsTest.everyNoteIsKeptAlsoByARestoreUntilTooManyAreRefused`, `DecisionsTest.aDecisionDependsOnItsEventsTicketsAloneAndKeepsEveryNote`.

**Cost.** A new field in the API and in exports, and the record's format 5. Notes that were dropped before cannot be brought back.
