# The largest holder of an address came on the second page

**Found by** an independent test of the answers.

**How it showed.** Page 1 had ten entities of 2 mentions, and page 2 began with one of 30.

**Cause.** Pages were cut by the number of matching mentions, and then each was sorted by size.

**Fix.** A long list has [a copy in the order of its entities' sizes](../../results-by-size.md), and a short one is sorted when it is read.

**What failed.** Sorting all the results of one score for each page needs a bound. `many-results-not-by-size` passed that of 300, and `thousands-of-results-not-by-size` that of 5,000.

**Test.** Those two cases, `search-pages-not-by-size`, and `SearchPagesTest`.

**Cost.** Long lists are stored twice, and a pass that touches one takes one more exchange. The query index's format is raised.
