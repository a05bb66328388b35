# A purge fitted for ever, and empty epochs never stopped

- **Showed:** `purge-fits-for-ever`, found by a tester of the core. With one large chain of "same" and a small heap, a purge never ended.
- **Cause:** the pass that began to rescore overflowed, and was thrown away with the fit. So the pass that may exceed the limit had no fit, and began another.
- **Fix:** a fit is kept until the epoch that has used it is over. No later epoch gets it, since its sample may hold what the next purge is to remove.
- **Test:** `RefitControllerTest.aPassThatIsThrownAwayLeavesItsFitToTheSameEpochAndToNoOther`.
- **Cost:** the fitted model stays in memory until the next pass.
