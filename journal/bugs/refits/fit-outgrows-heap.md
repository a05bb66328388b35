# A fit that outgrew the heap was repeated for ever

**How it showed.** A tester of the core saw `serve` with `-Xmx128m` run out of memory in refits. With 78,000 mentions the epochs went on, but every one failed once, none was settled, and each failure could end the process.

**Cause.** Only failed slices counted towards giving a refit up, and the fit comes before them.

**Fix.** A fit that runs out of memory is given up at once, and one that fails otherwise after five epochs in a row. `refit_given_up` says so.

**Test.** `RefitControllerTest` and `DiskBudgetTest`.

**Cost.** None.

## On such a heap no purge could finish

**How it showed.** Known from the above, and reproduced by `cases/erasure/purge-on-a-small-heap`. The epochs went on, but every refit was given up. A purge needs one, since the model has seen the erased mentions, so their bytes stayed.

**Cause.** The sample had one size for every heap. Its fit takes 170 MB for a register, and 510 MB for mentions with 160 codes each. That is too much for a small node's distributor too, which ends when it runs out of memory.

**Fix.** A fit may take half of what `serve` has to spare, and two thirds of a distributor's heap (`InferenceSettings.fitBytes`). The sample is drawn no larger than can be collected in that,
and then shrinks until an estimate from its fields and tokens says that the fit has room. That holds for the first fit, and for those of an upgrade and a restore, too. `resolve` has no limit, so its answer still does not depend on the machine.

**Test.** `RefitControllerTest.aPurgesRefitTakesASampleThatTheHeapHasRoomFor`, and the case.

**Cost.** Below about 400 MiB `serve` fits a large register to a smaller sample, and so gets another model than a larger machine would.
