# A table with revisions was not guarded against strangers

- **Showed:** found by a review of the rule against strangers. A stranger with the same revision displaced the stored row if its JSON sorted first. One with a lower revision was filed as superseded, and `--wait` exited with 0.
- **Cause:** only loads were guarded, and such a table was sent as plain mentions.
- **Fix:** it is a load too, whose number ranks nothing (`Mention.revisioned`). A lower revision was at first listed if its load began later, [which was undone](late-revision-is-a-conflict.md). A higher revision still replaces anybody, since that is how a sender says so. Letting the later load win within a revision would have been simpler, but the API promises a conflict there.
- **Test:** `AdmitMentionsStageTest.aRowWithARevisionReplacesAStrangerOnlyIfThatIsHigher`.
- **Cost:** one more flag in a stored body. An unchanged row of such a table is written again, with its load's number.
