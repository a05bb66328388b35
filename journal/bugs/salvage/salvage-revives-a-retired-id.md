# A salvage brings retired ids back

**Found by** an independent review of the changed tests.

**How it showed.** 25 of 40 retired ids were in use again, for their former mentions. `33ad79b8` does the same.

**Cause.** `RecordRepair` deletes the redirect when it has only older assignments and rows.

**Fix.** None yet. No attempt has been made.

**Test.** `salvage-revives-a-retired-id`, which is expected to fail.
