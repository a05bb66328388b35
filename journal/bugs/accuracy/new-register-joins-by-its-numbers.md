# A new register was joined to an old one by equal numbers

**Found by** the list of known bugs.

**How it showed.** A second register with the columns of the first came after the fit. Of 300 pairs of strangers with one number, 147 were joined, and none from scratch.

**Cause.** A feed that the fit had not seen was taken for the largest with its keys, and called for no refit.

**Fix.** The model lists its feeds. Identified mentions of other feeds call for a trial at 250 and 0.1% of the corpus, and again at each doubling. If the trial finds a further source, the refit follows. That costs a sample and a fit for each such trial. A new feed without identifiers still waits for a refit that has another cause.

**Test.** `new-register-joins-by-its-numbers`.
