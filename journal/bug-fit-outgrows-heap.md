# A fit that outgrew the heap was repeated for ever

**How it showed.** A tester of the core saw `serve` with `-Xmx128m` run out of memory in refits. With 78,000 mentions the epochs went on, but every one failed once, none was settled, and each failure could end the process.

**Cause.** Only failed slices counted towards giving a refit up, and the fit comes before them.

**Fix.** A fit that runs out of memory is given up at once, and one that fails otherwise after five epochs in a row. `refit_given_up` says so.

**Test.** `RefitControllerTest` and `DiskBudgetTest`.

**Cost.** None. The sample does not shrink with the heap, since the model must not depend on the machine. So on such a heap the old model stays, and a purge keeps failing and says so, until the heap is raised.
