# A salvage erased a withdrawn mention, or served it again

- **Found by:** the testers' report on the operator's tools.
- **Showed:** with a gap in the trail, two withdrawn ids answered 410 for good. Without one, they answered 200.
- **Cause:** a mention that no entity lists was taken to be erased, or to have lost its entity. Both rules were older than withdrawals.
- **Fix:** if all entities survive, such a mention is withheld as a withdrawal that any later command undoes, and is listed. Otherwise the list has `withdrawals SHARD`. The cost: a mention whose erasure left no proof keeps its bytes until the erasure is repeated, and is listed as `withdrawn-or-erased`.
- **Test:** `RecordRepairTest.aMentionThatNoEntityListsIsWithheldAndNeverErased`, and the cases `salvage-erases-a-withdrawn-mention` and `salvage-undoes-a-withdrawal`.
