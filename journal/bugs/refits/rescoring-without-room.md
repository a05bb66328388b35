# A refit that had begun rescoring stopped the epochs on a nearly full disk

- **Showed:** found by reading the code, and then in `FullDiskTest`: ten attempts of ten failed, for a day that fitted without the refit.
- **Cause:** a refit that waits for room still keeps its earlier slices up to date, so each epoch writes much of its day twice. It was given up after three minutes, but only if it would not have fitted alone,
  and never in the recovery passes, to which the third failure leads.
- **Fix:** it is given up once two attempts at an epoch have failed without room, and in a pass of any kind. It is [tried again later](../epochs/kills-end-a-merge.md#ten-kills-still-gave-the-work-up-for-good).
- **Test:** `FullDiskTest.aRefitIsNotWaitedForWhereADayFitsOnlyWithoutIt`, and `RefitControllerTest.aRecoveryPassGivesUpARescoringThatHasNoRoom`.
- **Cost:** in a cluster a full disk looks like a lost machine. So two of those in one epoch, while there is no room for a slice, lose what was rescored.
