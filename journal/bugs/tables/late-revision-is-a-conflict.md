# A lower revision that came late was a conflict

- **Showed:** `late-revision-is-a-conflict`, found by an independent test of tables. 3 renamed companies were conflicts in one order of arrival, and none in the other.
- **Cause:** a lower revision of a later load was compared with the stored row as a possible stranger.
- **Fix:** in a table with revisions, a lower one is always kept as superseded.
- **Test:** that case; `AdmitMentionsStageTest.aRowWithARevisionReplacesAStrangerOnlyIfThatIsHigher`.
- **Cost:** between different revisions, only the table's sample guards against strangers, in either order.
